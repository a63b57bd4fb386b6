package dev.trivet.io.external;

/** One version of an object. Its {@code entityTag} changes with its content. */
public record S3Object(String name, long sizeBytes, String entityTag) {}
