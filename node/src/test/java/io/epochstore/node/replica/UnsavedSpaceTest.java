package io.epochstore.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnsavedSpaceTest {
    private final UnsavedSpace space = new UnsavedSpace();

    @Test
    void namespaceWithAQuotaLeavesHalfOfTheFreeSpace() {
        long freeBytes = 1000;
        for (int index = 0; index < 100; index++) {
            if (openLimitedAccount().tryReserve(10, freeBytes)) {
                freeBytes -= 10;
            }
        }

        assertThat(freeBytes).isEqualTo(500);
        assertThat(space.openAccount(0, 0).tryReserve(500, freeBytes)).isTrue();
    }

    @Test
    void onlyASingleUploadExceedsTheQuota() {
        long freeBytes = 1L << 50;
        UnsavedSpace.Account first = openLimitedAccount();
        assertThat(first.tryReserve(UnsavedSpace.MIN_LIMIT_BYTES, freeBytes)).isTrue();
        assertThat(first.tryReserve(UnsavedSpace.MIN_LIMIT_BYTES, freeBytes)).isTrue();
        assertThat(openLimitedAccount().tryReserve(1, freeBytes)).isFalse();

        first.close();

        assertThat(openLimitedAccount().tryReserve(1, freeBytes)).isTrue();
    }

    private UnsavedSpace.Account openLimitedAccount() {
        return space.openAccount(5, 1 << 20);
    }
}
