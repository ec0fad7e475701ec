package io.twinsite.recovery.resync;

import io.twinsite.model.ReceivedHistory;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.state.HeaderField;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The target's half of the stream handshake, which detects that this side has lost received mutations. */
public final class InboundHandshake {
    private final LeaderState state;
    private final InboundStream stream;
    private final MergeCoordinator mergeCoordinator;
    private final StaleReadGuard staleReadGuard;
    private final PartitionDictionaries dictionaries;
    private final FirstHandshake firstHandshake;
    private final ReplacedStreams replacedStreams;
    private final InboundBranches inboundBranches;
    private final HandshakeReader handshakeReader;

    /**
     * What the stored rows say about an offer. They are read before the handshake's first effect, so that it can be retried.
     *
     * @param checkpoint the sequence up to which this side holds the offered stream
     * @param hasRegressed whether this side has lost mutations that the source has trimmed
     * @param hasMissedMutations whether the source's verified stream ended here before its trimmed sequence
     * @param mayHaveForked whether a replacing stream may come from a history that this side, though intact, never saw
     * @param history the part of the answer that the source compares with its own history
     */
    private record OfferAssessment(
            long checkpoint,
            boolean hasRegressed,
            boolean hasMissedMutations,
            boolean mayHaveForked,
            @Nullable ReceivedHistory history) {}

    public InboundHandshake(
            LeaderState state,
            InboundStream stream,
            MergeCoordinator mergeCoordinator,
            StaleReadGuard staleReadGuard,
            PartitionDictionaries dictionaries,
            FirstHandshake firstHandshake) {
        this.state = state;
        this.stream = stream;
        this.mergeCoordinator = mergeCoordinator;
        this.staleReadGuard = staleReadGuard;
        this.dictionaries = dictionaries;
        this.firstHandshake = firstHandshake;
        this.replacedStreams = new ReplacedStreams(state);
        this.inboundBranches = new InboundBranches(state);
        this.handshakeReader = new HandshakeReader(state);
    }

    /** Answers the source's handshake with a position that is committed and that no other leader has passed (rule 10). */
    public void openStream(StreamOffer offer, Consumer<StreamPosition> callback) {
        long handshakeNumber = handshakeReader.startHandshake();
        state.getLog().requestReadIndex(isConfirmed -> {
            if (!isConfirmed || state.isClosed()) {
                return;
            }
            OfferAssessment assessment = handshakeReader.tryRead(() -> assessOffer(offer));
            if (assessment != null) {
                answerOffer(offer, assessment, callback);
                return;
            }
            handshakeReader.scheduleRetry(handshakeNumber, () -> openStream(offer, callback));
        });
    }

    private void answerOffer(StreamOffer offer, OfferAssessment assessment, Consumer<StreamPosition> callback) {
        acceptOffer(offer, assessment);
        staleReadGuard.onInboundHandshake();
        var position = new StreamPosition(
                state.getValue(HeaderField.INBOUND_STREAM_ID),
                state.getValue(HeaderField.INBOUND_BRANCH_ID),
                stream.getAcceptedSequence(),
                dictionaries.listIds(),
                offer.requestsReverseSequence()
                        ? state.getValue(HeaderField.LAST_SEQUENCE)
                        : StreamPosition.NOT_REPORTED,
                assessment.history());
        state.addCommitListener(() -> callback.accept(position));
    }

    private OfferAssessment assessOffer(StreamOffer offer) {
        long knownStreamId = state.getValue(HeaderField.INBOUND_STREAM_ID);
        long checkpoint = offer.streamId() > knownStreamId
                ? Math.min(stream.getAcceptedSequence(), inboundBranches.findSharedSequence(offer))
                : stream.getAcceptedSequence();
        // The source trims only what this side has acknowledged, so a gap means that this side went backward,
        // unless it acknowledged those mutations under a stream ID that has been replaced since.
        boolean hasGap = offer.streamId() >= knownStreamId && checkpoint < offer.trimmedSequence();
        boolean hasRegressed = hasGap && !replacedStreams.hasReceivedTrimmedMutations(offer);
        return new OfferAssessment(
                checkpoint,
                hasRegressed,
                hasGap && replacedStreams.hasMissedTrimmedMutations(offer),
                offer.streamId() > knownStreamId
                        && !hasRegressed
                        && inboundBranches.isAncestryUnknown(offer, offer.trimmedSequence()),
                inboundBranches.describeHistory(offer));
    }

    private void acceptOffer(StreamOffer offer, OfferAssessment assessment) {
        long knownStreamId = state.getValue(HeaderField.INBOUND_STREAM_ID);
        if (offer.streamId() < knownStreamId) {
            return;
        }
        stream.startSession(offer.branchId());
        firstHandshake.recordAcceptedOffer();
        boolean isReplacement = offer.streamId() > knownStreamId;
        if (isReplacement) {
            replacedStreams.recordFinalCheckpoint();
            if (assessment.mayHaveForked()) {
                state.setValue(HeaderField.MAY_HAVE_FORKED, true);
            }
            inboundBranches.leaveBranch();
            state.setValue(HeaderField.INBOUND_STREAM_ID, offer.streamId());
            state.setValue(HeaderField.CHECKPOINT, assessment.checkpoint());
        }
        inboundBranches.recordBranch(offer);
        if (stream.getAcceptedSequence() < offer.trimmedSequence()) {
            inboundBranches.leaveBranch();
            state.setValue(HeaderField.CHECKPOINT, offer.trimmedSequence());
            if (assessment.hasRegressed()) {
                mergeCoordinator.startRecovery(StreamOffer.INITIAL_STREAM_ID);
            }
            if (assessment.hasMissedMutations()) {
                // This side may have purged tombstones since the mutations that it missed.
                state.setValue(HeaderField.RETAINED_PURGE_FLOOR, 0);
            }
        }
        if (isReplacement) {
            mergeCoordinator.onPeerStreamReplaced();
        }
    }
}
