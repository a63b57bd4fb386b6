package dev.trivet.session;

/** Whether a session is in a transaction block, between BEGIN and COMMIT or ROLLBACK. */
public enum TransactionStatus {
  IDLE,
  IN_BLOCK,
  /** A statement of the block failed, so only a rollback is accepted. */
  FAILED
}
