package dev.trivet.expression.regex;

import static dev.trivet.expression.regex.RegexNode.UNBOUNDED;

import dev.trivet.expression.regex.Fragment.Structure;
import dev.trivet.expression.regex.RegexNode.Alternation;
import dev.trivet.expression.regex.RegexNode.Capture;
import dev.trivet.expression.regex.RegexNode.Preference;
import dev.trivet.expression.regex.RegexNode.Repetition;
import dev.trivet.expression.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the NFA of a syntax tree, and the fragments that assign PostgreSQL's captures. */
final class RegexCompiler {
  /** Bounds nested {@code (x)+}, each level of which doubles the states. */
  private static final int MAX_STATE_COUNT = 50_000;

  private static final Structure OPAQUE = new Fragment.Opaque();

  /** {@code label} is a character set, an assertion, or null for an unconditional edge. */
  record Edge(int source, int target, @Nullable RegexNode label) {}

  private final List<Edge> edges = new ArrayList<>();
  private int stateCount;

  /** Compiles {@code node} between two new states. */
  Fragment compileNode(RegexNode node) {
    return compileAfter(node, addState());
  }

  Automaton createAutomaton(boolean isReversed) {
    return new Automaton(stateCount, edges, isReversed);
  }

  private Fragment compileAfter(RegexNode node, int entry) {
    return compileBetween(node, entry, addState());
  }

  private Fragment compileBetween(RegexNode node, int entry, int exit) {
    boolean captures = node.containsCapture();
    Structure structure =
        switch (node) {
          case Capture(RegexNode body, int group) ->
              new Fragment.Group(group, compileBetween(body, entry, exit));
          case Sequence(List<RegexNode> items) ->
              compileParts(captures ? mergeItems(items) : items, entry, exit);
          case Alternation(List<RegexNode> branches) ->
              new Fragment.Choice(
                  branches.stream().map(branch -> compileIsolated(branch, entry, exit)).toList());
          case Repetition repetition ->
              repetition.minimum() == 0 || (repetition.minimum() == 1 && !captures)
                  ? compileLoop(repetition, entry, exit)
                  : compileParts(unrollRepetition(repetition), entry, exit);
          default -> {
            edges.add(new Edge(entry, exit, node));
            yield OPAQUE;
          }
        };
    return new Fragment(
        entry, exit, node.getPreference() == Preference.SHORTEST, captures ? structure : OPAQUE);
  }

  /** Compiles {@code node} between states that have other edges too. */
  private Fragment compileIsolated(RegexNode node, int source, int target) {
    Fragment fragment = compileNode(node);
    addEmptyEdge(source, fragment.entry());
    addEmptyEdge(fragment.exit(), target);
    return fragment;
  }

  private Structure compileParts(List<RegexNode> nodes, int entry, int exit) {
    List<Fragment> parts = new ArrayList<>();
    for (RegexNode node : nodes) {
      int state = parts.isEmpty() ? entry : parts.getLast().exit();
      boolean isLast = parts.size() == nodes.size() - 1;
      parts.add(isLast ? compileBetween(node, state, exit) : compileAfter(node, state));
    }
    if (nodes.isEmpty()) {
      addEmptyEdge(entry, exit);
    }
    return new Fragment.Concatenation(parts);
  }

  /** Compiles a repetition whose minimum is 0 or 1. */
  private Structure compileLoop(Repetition repetition, int entry, int exit) {
    boolean isUnbounded = repetition.maximum() == UNBOUNDED;
    List<Integer> continuations = new ArrayList<>();
    List<Fragment> copies = new ArrayList<>();
    for (int index = 0; index < (isUnbounded ? 1 : repetition.maximum()); index++) {
      int source = index == 0 ? entry : continuations.getLast();
      continuations.add(addState());
      copies.add(compileIsolated(repetition.body(), source, continuations.getLast()));
      addEmptyEdge(continuations.getLast(), exit);
    }
    if (isUnbounded) {
      addEmptyEdge(continuations.getLast(), copies.getFirst().entry());
    }
    if (repetition.minimum() == 0) {
      addEmptyEdge(entry, exit);
    }
    return new Fragment.Loop(copies.getFirst(), continuations);
  }

  /** With captures, all iterations but the last choose their total length as one part. */
  private static List<RegexNode> unrollRepetition(Repetition repetition) {
    RegexNode body = repetition.body();
    int copyCount = body.containsCapture() ? 1 : repetition.minimum() - 1;
    int maximum = repetition.maximum() == UNBOUNDED ? UNBOUNDED : repetition.maximum() - copyCount;
    List<RegexNode> parts = new ArrayList<>(Collections.nCopies(copyCount, body));
    if (maximum > 0) {
      parts.addFirst(
          new Repetition(
              removeCaptures(body),
              repetition.minimum() - copyCount,
              maximum,
              repetition.getPreference()));
    }
    return parts;
  }

  private static RegexNode removeCaptures(RegexNode node) {
    return switch (node) {
      case Capture capture -> removeCaptures(capture.body());
      case Sequence(List<RegexNode> items) ->
          new Sequence(items.stream().map(RegexCompiler::removeCaptures).toList());
      case Alternation(List<RegexNode> branches) ->
          new Alternation(branches.stream().map(RegexCompiler::removeCaptures).toList());
      case Repetition(RegexNode body, int minimum, int maximum, Preference preference) ->
          new Repetition(removeCaptures(body), minimum, maximum, preference);
      default -> node;
    };
  }

  /**
   * Adjacent items choose their total length as one part. An item that captures, or whose
   * preferences conflict with each other or with that part's, is a part by itself.
   */
  private static List<RegexNode> mergeItems(List<RegexNode> items) {
    List<RegexNode> parts = new ArrayList<>();
    int start = 0;
    boolean hasLongest = false;
    boolean hasShortest = false;
    for (int index = 0; index < items.size(); index++) {
      RegexNode item = items.get(index);
      hasLongest |= item.containsPreference(Preference.LONGEST);
      hasShortest |= item.containsPreference(Preference.SHORTEST);
      if (item.containsCapture() || (hasLongest && hasShortest)) {
        if (start < index) {
          parts.add(new Sequence(items.subList(start, index)));
        }
        parts.add(item);
        start = index + 1;
        hasLongest = false;
        hasShortest = false;
      }
    }
    if (start < items.size()) {
      parts.add(new Sequence(items.subList(start, items.size())));
    }
    return parts;
  }

  private void addEmptyEdge(int source, int target) {
    edges.add(new Edge(source, target, null));
  }

  private int addState() {
    if (stateCount == MAX_STATE_COUNT) {
      throw RegexParser.createTooComplex();
    }
    return stateCount++;
  }
}
