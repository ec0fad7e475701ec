package io.twinsite.storage.logstructured;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.EncodedDocument;
import io.twinsite.model.Key;
import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * One shard's memory for {@link CachedDocuments}: equal slots, each with one encoded document. It is outside the heap,
 * and a page becomes resident only when one of its slots is used.
 */
final class CacheSlots implements AutoCloseable {
    static final int SLOT_BYTES = 1024;

    // A slot starts with the length of its key and metadata, and the length of the whole document.
    private static final int HEAD_LENGTH_OFFSET = 0;
    private static final int DOCUMENT_LENGTH_OFFSET = Short.BYTES;
    private static final int DOCUMENT_OFFSET = 2 * Short.BYTES;

    private final MemorySegment memory;
    private final ByteWriter writer = new ByteWriter(SLOT_BYTES);
    private final byte[] readBuffer = new byte[SLOT_BYTES];
    private final EncodedDocument view = new EncodedDocument();
    private int reservedSlotCount;

    CacheSlots(int slotCount) {
        memory = NativeMemory.allocateMemory((long) slotCount * SLOT_BYTES);
    }

    /** Returns the first of {@code slotCount} consecutive, unused slots. */
    int reserveSlots(int slotCount) {
        reservedSlotCount += slotCount;
        return reservedSlotCount - slotCount;
    }

    /** Returns false, and leaves the slot unchanged, if {@code document} does not fit. */
    boolean tryWriteDocument(int slot, Document document) {
        if (document.content().getSizeBytes() > SLOT_BYTES) {
            return false;
        }
        writer.clear();
        document.key().writeTo(writer);
        document.metadata().writeTo(writer);
        int headBytes = writer.getSize();
        document.content().writeTo(writer);
        return tryWriteBytes(slot, writer.getBuffer(), 0, headBytes, writer.getSize());
    }

    /** Like {@link #tryWriteDocument}. If {@code document} has no content, the slot keeps its own. */
    boolean tryWriteEncoded(int slot, EncodedDocument document) {
        if (!document.hasContent()) {
            return tryReplaceHead(slot, document.getBuffer(), document.getStartOffset(), document.getHeadBytes());
        }
        return tryWriteBytes(
                slot,
                document.getBuffer(),
                document.getStartOffset(),
                document.getHeadBytes(),
                document.getEncodedBytes());
    }

    /** Like {@link #tryWriteDocument}, with the content that the slot holds. */
    boolean tryWriteMetadata(int slot, Key key, DocumentMetadata metadata) {
        writer.clear();
        key.writeTo(writer);
        metadata.writeTo(writer);
        return tryReplaceHead(slot, writer.getBuffer(), 0, writer.getSize());
    }

    boolean holdsKey(int slot, Key key) {
        return openReader(slot, HEAD_LENGTH_OFFSET).readAndCompareBytes(key.getBytes());
    }

    /** Returns a view that is valid until the next call of any method. */
    EncodedDocument viewDocument(int slot) {
        view.wrapDocument(openReader(slot, DOCUMENT_LENGTH_OFFSET));
        return view;
    }

    DocumentMetadata readMetadata(int slot) {
        ByteReader reader = openReader(slot, HEAD_LENGTH_OFFSET);
        reader.skipBytes(reader.readVarInt());
        return DocumentMetadata.readFrom(reader);
    }

    Document readDocument(int slot) {
        return Document.readFrom(openReader(slot, DOCUMENT_LENGTH_OFFSET));
    }

    int getDocumentBytes(int slot) {
        return memory.get(JAVA_SHORT, (long) slot * SLOT_BYTES + DOCUMENT_LENGTH_OFFSET);
    }

    @Override
    public void close() {
        NativeMemory.freeMemory(memory);
    }

    private boolean tryWriteBytes(int slot, byte[] source, int sourceOffset, int headBytes, int documentBytes) {
        if (DOCUMENT_OFFSET + documentBytes > SLOT_BYTES) {
            return false;
        }
        long offset = (long) slot * SLOT_BYTES;
        setLengths(offset, headBytes, documentBytes);
        MemorySegment.copy(source, sourceOffset, memory, JAVA_BYTE, offset + DOCUMENT_OFFSET, documentBytes);
        return true;
    }

    private boolean tryReplaceHead(int slot, byte[] source, int sourceOffset, int headBytes) {
        long offset = (long) slot * SLOT_BYTES;
        int oldHeadBytes = memory.get(JAVA_SHORT, offset + HEAD_LENGTH_OFFSET);
        int contentBytes = getDocumentBytes(slot) - oldHeadBytes;
        if (DOCUMENT_OFFSET + headBytes + contentBytes > SLOT_BYTES) {
            return false;
        }
        long headOffset = offset + DOCUMENT_OFFSET;
        setLengths(offset, headBytes, headBytes + contentBytes);
        MemorySegment.copy(memory, headOffset + oldHeadBytes, memory, headOffset + headBytes, contentBytes);
        MemorySegment.copy(source, sourceOffset, memory, JAVA_BYTE, headOffset, headBytes);
        return true;
    }

    private void setLengths(long slotOffset, int headBytes, int documentBytes) {
        memory.set(JAVA_SHORT, slotOffset + HEAD_LENGTH_OFFSET, (short) headBytes);
        memory.set(JAVA_SHORT, slotOffset + DOCUMENT_LENGTH_OFFSET, (short) documentBytes);
    }

    private ByteReader openReader(int slot, int lengthOffset) {
        long offset = (long) slot * SLOT_BYTES;
        int length = memory.get(JAVA_SHORT, offset + lengthOffset);
        MemorySegment.copy(memory, JAVA_BYTE, offset + DOCUMENT_OFFSET, readBuffer, 0, length);
        return new ByteReader(readBuffer, 0, length);
    }
}
