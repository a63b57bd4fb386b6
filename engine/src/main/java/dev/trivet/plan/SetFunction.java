package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A function of a set of rows: a group, or a window's partition or frame. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface SetFunction permits AggregateKind, WindowKind, MomentStep {}
