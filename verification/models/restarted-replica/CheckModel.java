import java.util.List;

/** Checks that the rule holds and that every mutant fails. Exits with status 1 otherwise. */
final class CheckModel {
    private static final Bounds FIXED_MEMBERSHIP = new Bounds(3, 2, 2, 1, 0);
    private static final Bounds CHANGING_MEMBERSHIP = new Bounds(4, 2, 2, 0, 0);
    private static final Bounds TWO_EMPTY_DISKS = new Bounds(3, 2, 2, 1, 2);

    private CheckModel() {}

    /** With the first five components of {@link Bounds} as arguments, checks only the rule, within those bounds. */
    public static void main(String[] arguments) {
        boolean isSuccess = true;
        if (arguments.length > 0) {
            int[] limits =
                    List.of(arguments).stream().mapToInt(Integer::parseInt).toArray();
            isSuccess = checkMutant(new Bounds(limits[0], limits[1], limits[2], limits[3], limits[4]), Mutant.NONE);
        } else {
            for (Mutant mutant : Mutant.values()) {
                isSuccess &= checkMutant(selectBounds(mutant), mutant);
            }
            isSuccess &= checkMutant(CHANGING_MEMBERSHIP, Mutant.NONE);
            isSuccess &= checkMutant(CHANGING_MEMBERSHIP.withPromotionKind(Log.REPLACE_NODE_0), Mutant.NONE);
            isSuccess &= checkMutant(CHANGING_MEMBERSHIP.withPromotionKind(Log.REPLACE_NODE_2), Mutant.NONE);
            isSuccess &= checkMutant(TWO_EMPTY_DISKS, Mutant.NONE);
        }
        System.exit(isSuccess ? 0 : 1);
    }

    private static Bounds selectBounds(Mutant mutant) {
        if (mutant == Mutant.REMOVE_TIE_BREAKER) {
            return CHANGING_MEMBERSHIP.withPromotionKind(Log.REPLACE_NODE_0);
        }
        if (mutant.needsEmptyDisks()) {
            return TWO_EMPTY_DISKS;
        }
        return mutant.needsMembershipChange() ? CHANGING_MEMBERSHIP : FIXED_MEMBERSHIP;
    }

    private static boolean checkMutant(Bounds bounds, Mutant mutant) {
        Search.Result result = new Search(bounds, mutant).exploreStates();
        boolean isExpected = (result.violation() == null) == (mutant == Mutant.NONE);
        System.out.printf(
                "%s mutant=%s, %s, stateCount=%,d, violation=%s%n",
                isExpected ? "ok" : "UNEXPECTED", mutant, bounds, result.stateCount(), result.violation());
        return isExpected;
    }
}
