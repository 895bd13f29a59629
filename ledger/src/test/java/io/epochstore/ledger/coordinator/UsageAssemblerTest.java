package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.UsageReport;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UsageAssemblerTest {
    private final UsageAssembler assembler = new UsageAssembler();

    @Test
    void lastPartCompletesTheReport() {
        assertThat(addPart(1, 0, false)).isNull();
        assertThat(addPart(1, 1, false)).isNull();
        assertThat(addPart(1, 2, true).getClaimUsage())
                .extracting(usage -> usage.claim().generation())
                .containsExactly(0L, 1L, 2L);
    }

    @Test
    void reportWithAMissingPartIsDiscarded() {
        addPart(1, 0, false);
        assertThat(addPart(1, 2, true)).isNull();
        assertThat(addPart(2, 1, true)).isNull();
        assertThat(addPart(3, 0, true).getClaimUsage()).hasSize(1);
    }

    private UsageReport addPart(long reportNumber, int index, boolean isLast) {
        return assembler.addHeartbeat(new LedgerRequest.Heartbeat(
                1,
                1,
                1,
                true,
                List.of(),
                List.of(),
                NodeObservation.UNKNOWN.getStatistics(),
                isLast ? List.of() : null,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                List.of(),
                List.of(),
                List.of(new ClaimUsage(new Claim(0, index), 1, 100)),
                1,
                List.of(),
                new LedgerRequest.UsagePart(reportNumber, index, new TreeMap<>(), List.of())));
    }
}
