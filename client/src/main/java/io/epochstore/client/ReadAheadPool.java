package io.epochstore.client;

/** The chunks that the transfers of one client may hold beyond the first of each, in equal shares. */
final class ReadAheadPool {
    private final int maxChunkCount;
    private int usedChunkCount;
    private int transferCount;

    ReadAheadPool(int maxChunkCount) {
        this.maxChunkCount = maxChunkCount;
    }

    /** Returns the budget of one transfer. */
    ChunkBudget createBudget() {
        return new Share();
    }

    private final class Share implements ChunkBudget {
        private int chunkCount;
        private int pooledChunkCount;

        @Override
        public int reserveChunk(int maxLength, boolean isRequired) {
            if (!isRequired) {
                if (usedChunkCount >= maxChunkCount || pooledChunkCount * transferCount >= maxChunkCount) {
                    return 0;
                }
                usedChunkCount++;
                pooledChunkCount++;
            }
            if (chunkCount++ == 0) {
                transferCount++;
            }
            return maxLength;
        }

        @Override
        public void releaseChunk(int length) {
            if (pooledChunkCount > 0) {
                usedChunkCount--;
                pooledChunkCount--;
            }
            if (--chunkCount == 0) {
                transferCount--;
            }
        }
    }
}
