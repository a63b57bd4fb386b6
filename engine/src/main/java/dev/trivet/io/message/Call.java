package dev.trivet.io.message;

import dev.trivet.io.IoAccount;
import org.jspecify.annotations.Nullable;

/**
 * A request as its handler receives it.
 *
 * @param payload raw bytes that were charged to both links; empty for none
 * @param account this node's account with the identifier of the caller's, or else a new one
 * @param tokenScope the scope of the caller's {@code Credential}, or null for a cluster node
 */
public record Call<Q>(
    Q request,
    byte[] payload,
    IoAccount account,
    String sourceNodeId,
    long sourceIncarnation,
    @Nullable String tokenScope) {}
