package io.twinsite.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import io.twinsite.distribution.cycle.CycleParent;
import io.twinsite.distribution.cycle.child.CycleChild;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the module dependency table, acyclic packages, and that the simulated modules are deterministic. */
class ArchitectureTest {
    private static final String DETERMINISTIC_MODULES = "model scheduler raft partition recovery replicator shard";
    private static final Pattern NONDETERMINISTIC_CALL = Pattern.compile("""
            java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode).*
            | java\\.time\\.\\w+\\.now\\(\\)
            | java\\.lang\\.(Thread\\.|Math\\.random).*
            | java\\.util\\.(UUID\\.randomUUID|(Splittable)?Random\\.<init>)\\(\\)
            | java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors)\\..*
            | (java\\.net|java\\.nio\\.file|java\\.nio\\.channels|java\\.security\\.SecureRandom|io\\.netty|org\\.rocksdb)\\..*
            """, Pattern.COMMENTS);
    private static final ArchRule PACKAGE_CYCLE_RULE =
            slices().matching("io.twinsite.(**)").should().beFreeOfCycles();
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.twinsite");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            model      | model
            files      | files
            scheduler  | scheduler
            raft       | model scheduler
            storage    | model files
            partition  | model scheduler raft storage
            recovery   | model scheduler raft storage partition
            replicator | model scheduler
            shard      | model scheduler raft storage partition recovery replicator
            protocol   | model files
            server     | model scheduler files raft storage partition recovery replicator shard protocol
            tools      | model files protocol
            bench      | model files protocol tools
            """)
    void moduleUsesOnlyItsDeclaredDependencies(String module, String dependencies) {
        createDependencyRule(module, dependencies).check(CLASSES);
    }

    @Test
    void coreModulesUseNoClockThreadRandomnessOrIo() {
        createDeterminismRule(DETERMINISTIC_MODULES).check(CLASSES);
    }

    @Test
    void packagesAreFreeOfCycles() {
        PACKAGE_CYCLE_RULE.check(CLASSES);
    }

    @Test
    void cycleRuleDetectsCycleBetweenPackageAndSubpackage() {
        var cyclicClasses = new ClassFileImporter().importClasses(CycleParent.class, CycleChild.class);

        assertThat(PACKAGE_CYCLE_RULE.evaluate(cyclicClasses).hasViolation()).isTrue();
    }

    @Test
    void rulesDetectViolations() {
        assertThat(createDependencyRule("tools", "model").evaluate(CLASSES).hasViolation())
                .isTrue();
        assertThat(createDeterminismRule("tools").evaluate(CLASSES).hasViolation())
                .isTrue();
    }

    private static ArchRule createDependencyRule(String module, String dependencies) {
        return noClasses()
                .that()
                .resideInAnyPackage(toPackages(module))
                .should()
                .dependOnClassesThat(resideInAPackage("io.twinsite..")
                        .and(resideOutsideOfPackages(toPackages(module + " " + dependencies))));
    }

    private static ArchRule createDeterminismRule(String modules) {
        return noClasses()
                .that()
                .resideInAnyPackage(toPackages(modules))
                .should()
                .callCodeUnitWhere(describe(
                        "the target is nondeterministic",
                        call -> NONDETERMINISTIC_CALL
                                .matcher(call.getTarget().getFullName())
                                .matches()));
    }

    private static String[] toPackages(String modules) {
        return Arrays.stream(modules.split(" "))
                .map(module -> "io.twinsite." + module + "..")
                .toArray(String[]::new);
    }
}
