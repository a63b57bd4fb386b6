package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Lets an election succeed although a voter's syncs outlast the election timeout.
 *
 * <p>Ratis abandons a term whose votes are late, but repeats a late pre-vote in the same term. So a
 * granted pre-vote is withheld from Ratis until the voter has also stored its vote for the next
 * term. Ratis's own request for that vote then needs no sync. Only the reply to that request is
 * counted, so Raft's safety is not affected.
 */
final class AdvanceVotes {
  private final Function<RequestVoteRequestProto, RequestVoteReplyProto> sender;
  private final Map<RequestVoteRequestProto, CompletableFuture<RequestVoteReplyProto>> replies =
      new ConcurrentHashMap<>();
  private volatile long lastPreVoteTerm = -1;

  AdvanceVotes(Function<RequestVoteRequestProto, RequestVoteReplyProto> sender) {
    this.sender = sender;
  }

  /** Sends {@code request}, and asks in advance only after a term that has produced no entry. */
  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) {
    long term = request.getCandidateTerm();
    long lastEntryTerm = request.getCandidateLastEntry().getTerm();
    if (!request.getPreVote()) {
      // An election that has skipped its pre-vote would also skip it in each repetition.
      if (lastEntryTerm < term - 1 && lastPreVoteTerm < term - 1) {
        throw new TrivetException(
            SqlState.CANNOT_CONNECT_NOW, "term " + term + " needs a pre-vote");
      }
      return sender.apply(request);
    }
    lastPreVoteTerm = term;
    if (term == lastEntryTerm) {
      return sender.apply(request);
    }
    RequestVoteRequestProto preVote =
        request.toBuilder()
            .setServerRequest(request.getServerRequest().toBuilder().clearCallId())
            .build();
    replies.keySet().removeIf(earlier -> earlier.getCandidateTerm() < term);
    replies.values().removeIf(AdvanceVotes::isRefused);
    return Futures.await(
        replies.computeIfAbsent(preVote, _ -> Futures.supplyAsync(() -> collectVote(preVote))));
  }

  private RequestVoteReplyProto collectVote(RequestVoteRequestProto preVote) {
    long term = preVote.getCandidateTerm();
    RequestVoteReplyProto reply = sender.apply(preVote);
    if (!reply.getServerReply().getSuccess() || reply.getTerm() > term) {
      return reply;
    }
    RequestVoteReplyProto vote =
        sender.apply(preVote.toBuilder().setPreVote(false).setCandidateTerm(term + 1).build());
    return vote.getServerReply().getSuccess() ? reply : vote;
  }

  private static boolean isRefused(CompletableFuture<RequestVoteReplyProto> reply) {
    return reply.isDone()
        && (reply.isCompletedExceptionally() || !reply.resultNow().getServerReply().getSuccess());
  }
}
