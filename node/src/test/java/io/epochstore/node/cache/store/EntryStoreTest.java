package io.epochstore.node.cache.store;

import static io.epochstore.core.message.EntryHeader.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.LookUpEntry;
import io.epochstore.core.message.EntryRequest.Offer;
import io.epochstore.core.message.EntryRequest.OfferEntries;
import io.epochstore.core.message.EntryRequest.ReadEntryChunk;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.testkit.Fuzzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryStoreTest {
    /** With its checksum, such a value takes 16 KiB. */
    private static final int VALUE_BYTES = 16_000;

    private static final int THREE_ENTRIES_BYTES = 3 * (16 << 10);

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis = 1_000_000_000_000L;
    private EntryStore store;

    @TempDir
    private Path directory;

    @BeforeEach
    void openStore() {
        store = new EntryStore(directory, 1 << 20, () -> nowMillis);
        store.setLimit(64 << 20);
    }

    @Test
    void evictsTheLeastRecentlyUsedEntry() throws IOException {
        store.setLimit(THREE_ENTRIES_BYTES);
        IntStream.range(0, 3).forEach(key -> writeValue(key, createValue(VALUE_BYTES)));
        lookUpEntry(0);

        writeValue(3, createValue(VALUE_BYTES));

        assertThat(listPresentKeys(4)).containsExactly(0, 2, 3);
        assertThat(listFiles()).hasSize(3);
    }

    @Test
    void keepsTheOrderOfEvictionThroughARestart() {
        for (int key = 0; key < 4; key++) {
            nowMillis += 1000;
            writeValue(key, createValue(VALUE_BYTES));
        }
        nowMillis += EntryIndex.USE_SAVE_INTERVAL_MILLIS;
        lookUpEntry(0);

        openStore();
        store.loadEntries();
        store.setLimit(THREE_ENTRIES_BYTES);
        store.reclaimSpace();

        assertThat(listPresentKeys(4)).containsExactly(0, 2, 3);
    }

    @Test
    void limitsTheNumberOfSmallEntriesByInodesAndByHeap() {
        store.setLimit(THREE_ENTRIES_BYTES);
        IntStream.range(0, 5).forEach(key -> writeValue(key, createValue(1)));
        assertThat(listPresentKeys(5)).containsExactly(2, 3, 4);

        store = new EntryStore(directory, 2 * EntryIndex.HEAP_BYTES_PER_ENTRY, () -> nowMillis);
        store.setLimit(1 << 30);
        store.loadEntries();
        store.reclaimSpace();
        assertThat(listPresentKeys(5)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 100000, 10, 7",
        "16000, 100000, 10, 6",
        "1, 1000000000, 10, 32",
        "300000, 1000000000, 10, 1",
        "1, 1000000000, 56, 8",
        "16000, 1000000000, 56, 8"
    })
    void evictsOnlyTheOwnEntriesOfANamespaceWithAQuota(int size, long quotaBytes, int otherCount, int expectedCount) {
        store.setLimit(1 << 20);
        store.setQuotas(Map.of(7L, quotaBytes));
        IntStream.range(0, otherCount).forEach(key -> writeValue(key, createValue(VALUE_BYTES)));

        IntStream.range(100, 200).forEach(key -> writeToNamespace(7, key, size));

        assertThat(listPresentKeys(100)).hasSize(otherCount);
        assertThat(listPresentKeys(200)).hasSize(otherCount + expectedCount).contains(199);
    }

    @Test
    void keepsTheReservationOfANamespaceThroughARestart() {
        writeToNamespace(7, 0, VALUE_BYTES);

        openStore();
        store.setLimit(1 << 20);
        store.setQuotas(Map.of(7L, 1L << 30, 8L, 1L << 30));
        store.loadEntries();
        IntStream.range(1, 100).forEach(key -> writeValue(key, createValue(VALUE_BYTES)));
        IntStream.range(100, 200).forEach(key -> writeToNamespace(8, key, 1));

        assertThat(listPresentKeys(200)).hasSize(1 + 56 + 4).contains(0, 99, 199);
    }

    @Test
    void refusesAValueAboveTheQuota() {
        store.setQuotas(Map.of(Namespace.DEFAULT_ID, 10_000L));

        assertFailure(store.handleRequest(createChunk(createId(0), createValue(VALUE_BYTES), 0)), ErrorCode.NO_SPACE);
    }

    @Test
    void servesAReplacedValueOnlyWhileItIsBeingRead() throws IOException {
        byte[] oldValue = createValue(CHUNK_BYTES + 5);
        EntryId oldId = writeValue(0, oldValue);
        lookUpEntry(0);
        byte[] newValue = createValue(5);
        writeValue(0, newValue);

        assertContent(lookUpEntry(0), newValue);
        assertContent(
                store.handleRequest(new ReadEntryChunk(oldId, CHUNK_BYTES)),
                Arrays.copyOfRange(oldValue, CHUNK_BYTES, oldValue.length));

        nowMillis += EntryIndex.REPLACED_LIFETIME_MILLIS;
        store.reclaimSpace();
        assertThat(store.readChunk(oldId, 0)).isInstanceOf(Response.EntryMiss.class);
        assertThat(listFiles()).hasSize(1);
    }

    @Test
    void hidesAnAbandonedValueAndFreesItsSpace() throws IOException {
        WriteEntryChunk firstChunk = createChunk(createId(0), createValue(CHUNK_BYTES + 1), 0);
        assertThat(store.handleRequest(firstChunk)).isEqualTo(Response.DONE);
        assertThat(listPresentKeys(1)).isEmpty();
        assertThat(store.getUsage().usedBytes()).isGreaterThan(CHUNK_BYTES);

        nowMillis += PartialEntries.IDLE_TIMEOUT_MILLIS;
        store.reclaimSpace();
        assertThat(store.getUsage().usedBytes()).isZero();
        assertThat(listFiles()).isEmpty();

        store.handleRequest(firstChunk);
        openStore();
        store.loadEntries();
        assertThat(listFiles()).isEmpty();
    }

    @Test
    void refusesTheOfferOfAValueThatAnEvictedWriteReplacedAlsoAfterARestart() {
        directory = directory.resolve("cache");
        openStore();
        EntryId oldId = createId(0);
        writeValue(0, createValue(1));
        store.setLimit(0);
        store.reclaimSpace();
        store.saveEvictions();
        openStore();
        EntryId newId = createId(0);

        assertThat(store.handleRequest(new OfferEntries(List.of(createOffer(oldId, 0), createOffer(newId, 0)))))
                .isEqualTo(new Response.MissingEntries(List.of(newId), List.of(), List.of(oldId)));
    }

    @Test
    void acceptsRepeatedChunksAndRefusesAGap() {
        byte[] value = createValue(2 * CHUNK_BYTES + 1);
        EntryId id = createId(0);
        store.handleRequest(createChunk(id, value, 0));
        assertFailure(store.handleRequest(createChunk(id, value, 2 * CHUNK_BYTES)), ErrorCode.CONTENT_NEEDED);

        for (int chunkIndex : new int[] {0, 1, 1, 2, 2, 0}) {
            assertThat(store.handleRequest(createChunk(id, value, chunkIndex * CHUNK_BYTES)))
                    .isEqualTo(Response.DONE);
        }

        assertContent(store.readChunk(id, CHUNK_BYTES), Arrays.copyOfRange(value, CHUNK_BYTES, 2 * CHUNK_BYTES));
        assertFailure(store.readChunk(id, 1), ErrorCode.INVALID_REQUEST);
        var shortChunk = new WriteEntryChunk(new EntryHeader(createId(1), 9, false), 0, 0, true, Payload.EMPTY);
        assertFailure(store.handleRequest(shortChunk), ErrorCode.INVALID_REQUEST);
    }

    @Test
    void asksOnlyForOfferedEntriesThatAreNewerOrWouldNotBeEvictedFirst() {
        store.setLimit(THREE_ENTRIES_BYTES);
        EntryId olderId = createId(0);
        List<EntryId> heldIds = IntStream.range(0, 3)
                .mapToObj(key -> writeValue(key, createValue(VALUE_BYTES)))
                .toList();
        nowMillis += 1000;
        EntryId newerId = createId(2);
        EntryId recentId = createId(3);

        Response response = store.handleRequest(new OfferEntries(List.of(
                createOffer(olderId, 0),
                createOffer(heldIds.get(1), 0),
                createOffer(newerId, 5000),
                createOffer(recentId, 500),
                createOffer(createId(4), 5000))));

        assertThat(response)
                .isEqualTo(new Response.MissingEntries(
                        List.of(newerId, recentId), List.of(heldIds.get(1)), List.of(olderId)));
    }

    @Test
    void returnsTheValueOrAMissForAnyDamageToItsFile() throws IOException {
        byte[] value = createValue(300);
        writeValue(0, value);
        Path file = listFiles().getFirst();

        Fuzzer.fuzzInput(Files.readAllBytes(file), 300, content -> {
            Files.write(file, content);
            openStore();
            if (lookUpEntry(0) instanceof Response.Entry entry) {
                assertContent(entry, value);
            } else {
                assertThat(file).doesNotExist();
            }
        });
    }

    @Test
    void doesNotServeTheBytesOfAnotherEntry() throws IOException {
        writeValue(0, createValue(100));
        writeValue(1, createValue(100));
        List<Path> files = listFiles();

        Files.write(files.getFirst(), Files.readAllBytes(files.getLast()));

        assertThat(listPresentKeys(2)).hasSize(1);
    }

    private EntryId createId(int key) {
        return new EntryId(computeKey(key), ++nowMillis, random.nextLong());
    }

    private static Digest computeKey(int key) {
        return Digest.compute(new byte[] {(byte) key});
    }

    private byte[] createValue(int size) {
        byte[] value = new byte[size];
        random.nextBytes(value);
        return value;
    }

    private static Offer createOffer(EntryId id, long idleMillis) {
        return new Offer(new EntryHeader(id, VALUE_BYTES, false), idleMillis);
    }

    private static WriteEntryChunk createChunk(EntryId id, byte[] value, int offset) {
        var header = new EntryHeader(id, value.length, false);
        byte[] content = Arrays.copyOfRange(value, offset, offset + header.getChunkLength(offset));
        return new WriteEntryChunk(header, 0, offset, header.isLastChunk(offset), new Payload(content));
    }

    private EntryId writeValue(int key, byte[] value) {
        EntryId id = createId(key);
        for (int offset = 0; offset < value.length; offset += CHUNK_BYTES) {
            assertThat(store.handleRequest(createChunk(id, value, offset))).isEqualTo(Response.DONE);
        }
        return id;
    }

    private void writeToNamespace(long namespaceId, int key, int size) {
        var header = new EntryHeader(createId(key), size, false, namespaceId);
        for (int offset = 0; offset < size; offset += CHUNK_BYTES) {
            var payload = new Payload(createValue(header.getChunkLength(offset)));
            assertThat(store.handleRequest(new WriteEntryChunk(header, 0, offset, header.isLastChunk(offset), payload)))
                    .isEqualTo(Response.DONE);
        }
    }

    private Response lookUpEntry(int key) {
        return store.handleRequest(new LookUpEntry(computeKey(key)));
    }

    private List<Integer> listPresentKeys(int keyCount) {
        return IntStream.range(0, keyCount)
                .filter(key -> lookUpEntry(key) instanceof Response.Entry entry
                        && !entry.header().isEvictionBound())
                .boxed()
                .toList();
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static void assertContent(Response response, byte[] expectedContent) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.Entry.class,
                        entry -> assertThat(entry.payload().toArray()).isEqualTo(expectedContent));
    }

    private static void assertFailure(Response response, ErrorCode expectedCode) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
