package dev.trivet.storage;

/** The rows of one load in one bucket, stored in {@code file} from {@code offset}. */
record Section(int bucket, SectionIndex index, StripedFile file, long offset) {}
