package io.twinsite.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.ScanPage;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(10)
class PageBudgetTest {
    private final ScanPage largePage = new ScanPage(
            Collections.nCopies(
                    2,
                    new Document(
                            Key.of("manifest"),
                            DocumentMetadata.ABSENT,
                            Content.ofRaw(0, new byte[Limits.MAX_BODY_BYTES]))),
            1);
    private final PageBudget budget = new PageBudget();
    private final PageBudget.Lease first = budget.openLease();
    private final PageBudget.Lease second = budget.openLease();

    @Test
    void letsOnlyHolderOfLargePageContinue() {
        assertThat(first.tryReadPage(() -> largePage)).isPresent();

        assertThat(second.tryReadPage(() -> largePage)).isEmpty();
        assertThat(first.awaitPage(() -> first.tryReadPage(() -> largePage))).isSameAs(largePage);
        first.close();
        assertThat(second.tryReadPage(() -> largePage)).isPresent();
    }

    @Test
    void replacesPageOfRepeatedQuery() {
        assertThat(first.tryReadPage(() -> largePage)).isPresent();

        assertThat(first.tryReadPage(() -> largePage)).isPresent();
    }

    @Test
    void chargesNothingForReadAfterEndOfScan() {
        first.close();

        assertThat(first.tryReadPage(() -> largePage)).isPresent();
        assertThat(second.tryReadPage(() -> largePage)).isPresent();
    }
}
