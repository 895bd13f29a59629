package io.epochstore.store.index;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The index's memory, in pages of one size, so that growth copies nothing and freed memory does not fragment.
 *
 * <p>The first few slabs are on the heap, which makes a small store cheap. The rest are off-heap, and are freed when
 * the pool becomes unreachable. Threads may share a pool but not a page; recovery builds partitions in parallel.
 */
final class PagePool {
    static final int PAGE_WORD_BITS = 8;

    private static final int PAGE_BYTES = Long.BYTES << PAGE_WORD_BITS;
    private static final int SLAB_PAGE_BITS = 6;
    private static final int SLAB_BYTES = PAGE_BYTES << SLAB_PAGE_BITS;
    private static final int HEAP_SLAB_COUNT = 8;
    private static final int NO_PAGE = -1;
    private static final Cleaner CLEANER = Cleaner.create();

    private volatile MemorySegment[] slabs = new MemorySegment[HEAP_SLAB_COUNT];
    private @Nullable Arena arena;
    private int pageCount;
    private int usedPageCount;
    /** The head of a list that is linked through the first word of each free page. */
    private int firstFreePage = NO_PAGE;

    /** Returns a page of zeros. */
    synchronized int allocatePage() {
        usedPageCount++;
        int page = firstFreePage;
        if (page != NO_PAGE) {
            firstFreePage = (int) getWord(page, 0);
            getSlab(page).asSlice(getOffset(page, 0), PAGE_BYTES).fill((byte) 0);
            return page;
        }
        if (getOffset(pageCount, 0) == 0) {
            addSlab(pageCount >>> SLAB_PAGE_BITS);
        }
        return pageCount++;
    }

    synchronized void freePage(int page) {
        usedPageCount--;
        setWord(page, 0, firstFreePage);
        firstFreePage = page;
    }

    long getWord(int page, int wordIndex) {
        return getSlab(page).get(ValueLayout.JAVA_LONG_UNALIGNED, getOffset(page, wordIndex));
    }

    void setWord(int page, int wordIndex, long word) {
        getSlab(page).set(ValueLayout.JAVA_LONG_UNALIGNED, getOffset(page, wordIndex), word);
    }

    /** Returns the bytes of the pages in use. Free pages stay allocated, and are used first. */
    synchronized long getUsedBytes() {
        return (long) usedPageCount * PAGE_BYTES;
    }

    @SuppressWarnings("MustBeClosedChecker") // The cleaner closes the arena.
    private void addSlab(int slabIndex) {
        if (slabIndex == slabs.length) {
            slabs = Arrays.copyOf(slabs, 2 * slabIndex);
        }
        if (slabIndex < HEAP_SLAB_COUNT) {
            slabs[slabIndex] = MemorySegment.ofArray(new long[SLAB_BYTES / Long.BYTES]);
            return;
        }
        if (arena == null) {
            // An automatic arena would count against MaxDirectMemorySize, which defaults to the heap's size.
            arena = Arena.ofShared();
            CLEANER.register(this, arena::close);
        }
        slabs[slabIndex] = arena.allocate(SLAB_BYTES, Long.BYTES);
    }

    private MemorySegment getSlab(int page) {
        return slabs[page >>> SLAB_PAGE_BITS];
    }

    private static long getOffset(int page, int wordIndex) {
        return (long) (page & ((1 << SLAB_PAGE_BITS) - 1)) * PAGE_BYTES + (long) wordIndex * Long.BYTES;
    }
}
