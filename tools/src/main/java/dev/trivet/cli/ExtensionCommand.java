package dev.trivet.cli;

/** A picocli command that another module on the class path provides as a service. */
public interface ExtensionCommand {}
