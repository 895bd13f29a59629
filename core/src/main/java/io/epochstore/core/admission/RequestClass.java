package io.epochstore.core.admission;

import io.epochstore.core.codec.Tag;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.SyncRequest;
import java.util.Arrays;

/** How a server admits a request. It follows from the request's tag, and so is known before the request is decoded. */
public enum RequestClass {
    /** Never expires and is never shed, since healthy nodes would then look silent, or could not learn the map. */
    CONTROL,
    /** A small request that stores nothing. */
    QUERY,
    /** Has a share of its own, so that writes that wait for the disk leave memory for the same client's reads. */
    WRITE,
    /** A write of one of a blob's copies. The others may save the blob without it, so it is shed first. */
    COPY,
    /** A step of a large transfer. It waits for memory instead of being refused. */
    TRANSFER;

    private static final RequestClass[] CLASSES_BY_TAG = new RequestClass[256];

    static {
        Arrays.fill(CLASSES_BY_TAG, QUERY);
        CONTROL.assignTypes(
                Request.GetMap.class,
                Request.AnnounceMap.class,
                Request.GetLedgerAddresses.class,
                Request.Ping.class,
                Request.PingPeer.class,
                Request.PaddedPing.class,
                Request.RaiseMark.class,
                Request.GetInventory.class,
                Request.MemberCall.class,
                BlobRequest.GetFreshEpoch.class);
        CONTROL.assignTypes(LedgerRequest.class.getPermittedSubclasses());
        COPY.assignTypes(BlobRequest.Put.class);
        WRITE.assignTypes(
                BlobRequest.Commit.class,
                BlobRequest.Forward.class,
                BlobRequest.Relay.class,
                EntryRequest.WriteEntryChunk.class);
        TRANSFER.assignTypes(
                BlobRequest.Read.class,
                BlobRequest.ListBlobs.class,
                BlobRequest.OpenUpload.class,
                BlobRequest.StageChunk.class,
                BlobRequest.AbortUpload.class,
                BlobRequest.CheckUploadProgress.class,
                SyncRequest.FetchBlobs.class,
                EntryRequest.ReadEntryChunk.class);
    }

    /** Returns the class of the request whose encoding starts with {@code tag}. */
    public static RequestClass forTag(byte tag) {
        return CLASSES_BY_TAG[Byte.toUnsignedInt(tag)];
    }

    private void assignTypes(Class<?>... requestTypes) {
        for (Class<?> requestType : requestTypes) {
            CLASSES_BY_TAG[requestType.getAnnotation(Tag.class).value()] = this;
        }
    }
}
