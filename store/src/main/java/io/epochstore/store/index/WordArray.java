package io.epochstore.store.index;

import java.util.Arrays;

/** A growable array of 64-bit words in the pages of a {@link PagePool}. */
final class WordArray {
    static final int PAGE_WORDS = 1 << PagePool.PAGE_WORD_BITS;

    private final PagePool pool;
    private int[] pages = new int[0];
    private int pageCount;

    WordArray(PagePool pool) {
        this.pool = pool;
    }

    /** Extends the array with zeros to at least {@code wordCount} words. */
    void ensureCapacity(int wordCount) {
        while (pageCount * PAGE_WORDS < wordCount) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, pageCount + pageCount / 2 + 1);
            }
            pages[pageCount++] = pool.allocatePage();
        }
    }

    long get(int index) {
        return pool.getWord(pages[index >>> PagePool.PAGE_WORD_BITS], index & (PAGE_WORDS - 1));
    }

    void set(int index, long word) {
        pool.setWord(pages[index >>> PagePool.PAGE_WORD_BITS], index & (PAGE_WORDS - 1), word);
    }

    void free() {
        while (pageCount > 0) {
            pool.freePage(pages[--pageCount]);
        }
        pages = new int[0];
    }
}
