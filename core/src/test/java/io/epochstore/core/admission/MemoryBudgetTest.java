package io.epochstore.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;
    private static final long CAPACITY_BYTES = 128L * MIB;

    private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);

    @Test
    void busyAccountsConvergeOnEqualShares() {
        MemoryAccount first = budget.openAccount(Priority.INTERACTIVE);
        MemoryAccount second = budget.openAccount(Priority.INTERACTIVE);
        fillAccount(first);
        assertThat(first.getUsedBytes()).isBetween(42L * MIB, 43L * MIB);

        for (int round = 0; round < 100; round++) {
            first.release(MIB);
            fillAccount(first);
            fillAccount(second);
        }

        assertThat(List.of(first, second))
                .allSatisfy(account -> assertThat(account.getUsedBytes()).isBetween(31L * MIB, 33L * MIB));
    }

    @Test
    void smallerReservationsPassAThousandWaitingTransfers() {
        openWaitingAccounts(Priority.BULK, 1000);

        assertThat(budget.hasWaiters()).isTrue();
        assertThat(budget.openAccount(Priority.INTERACTIVE).tryReserve(16L * MIB))
                .isTrue();
        assertThat(budget.openAccount(Priority.BULK).tryReserve(100 << 10)).isTrue();
        assertThat(budget.openAccount(Priority.BULK).tryReserve(MIB)).isFalse();
    }

    @Test
    void slowTransfersLeaveMemoryForFastOnes() {
        openWaitingAccounts(Priority.SLOW, 1000);

        assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES / 4);
        assertThat(budget.openAccount(Priority.BULK).tryReserve(16L * MIB)).isTrue();
    }

    @Test
    void anAccountThatWaitsForItsOwnMemoryBlocksNoOther() {
        MemoryAccount stalled = budget.openAccount(Priority.BULK);
        fillAccount(stalled);
        stalled.reserve(MIB, () -> {});
        MemoryAccount other = budget.openAccount(Priority.BULK);
        AtomicInteger grantCount = new AtomicInteger();
        IntStream.range(0, 2000).forEach(_ -> other.reserve(MIB, grantCount::incrementAndGet));

        IntStream.range(0, 2000).forEach(_ -> other.release(MIB));

        assertThat(grantCount).hasValue(2000);
    }

    @Test
    void smallReservationsCannotStarveOneAboveTheCapacity() {
        MemoryAccount holder = budget.openAccount(Priority.BULK);
        holder.tryReserve(MIB);
        MemoryAccount large = budget.openAccount(Priority.BULK);
        large.reserve(2 * CAPACITY_BYTES, () -> {});

        for (int round = 0; round < 2000; round++) {
            MemoryAccount successor = budget.openAccount(Priority.BULK);
            successor.tryReserve(MIB);
            holder.close();
            holder = successor;
        }

        assertThat(large.getUsedBytes()).isEqualTo(2 * CAPACITY_BYTES);
    }

    @Test
    void randomTrafficStaysWithinTheCapacityAndCompletesEveryReservationOnce() {
        SplittableRandom random = new SplittableRandom(1);
        Priority[] priorities = Priority.values();
        List<MemoryAccount> accounts = Stream.generate(() -> budget.openAccount(Priority.BULK))
                .limit(200)
                .toList();
        List<Runnable> releases = new ArrayList<>();
        List<MemoryAccount.Waiter> waiters = new ArrayList<>();
        AtomicInteger completedCount = new AtomicInteger();
        for (int step = 0; step < 50_000; step++) {
            MemoryAccount account = accounts.get(random.nextInt(accounts.size()));
            int byteCount = random.nextInt(1, MIB);
            waiters.add(account.reserve(byteCount, () -> {
                completedCount.incrementAndGet();
                releases.add(() -> account.release(byteCount));
            }));
            switch (random.nextInt(8)) {
                case 0 -> account.setPriority(priorities[random.nextInt(priorities.length)]);
                case 1 ->
                    completedCount.addAndGet(
                            waiters.get(random.nextInt(waiters.size())).cancel() ? 1 : 0);
                default -> releases.remove(random.nextInt(releases.size())).run();
            }
            // Each priority is always granted one reservation.
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES + 2 * MIB);
        }
        assertThat(budget.hasWaiters()).isTrue();

        while (!releases.isEmpty()) {
            releases.removeLast().run();
        }

        assertThat(completedCount).hasValue(waiters.size());
        assertThat(budget.getUsedBytes()).isZero();
    }

    private void openWaitingAccounts(Priority priority, int accountCount) {
        IntStream.range(0, accountCount)
                .forEach(_ -> budget.openAccount(priority).reserve(MIB, () -> {}));
    }

    private static void fillAccount(MemoryAccount account) {
        while (account.tryReserve(MIB)) {}
    }
}
