package dev.trivet.expression.regex;

import java.util.List;

/**
 * The states of a subexpression. Every edge that leaves {@code entry} or reaches {@code exit}
 * belongs to it, so it can be simulated alone in either direction.
 */
record Fragment(int entry, int exit, boolean prefersShortest, Structure structure) {
  /** How a match of the fragment is divided among its capturing groups. */
  sealed interface Structure {}

  /** Contains no capturing group. */
  record Opaque() implements Structure {}

  record Group(int index, Fragment body) implements Structure {}

  /** Earlier parts choose their lengths first. */
  record Concatenation(List<Fragment> parts) implements Structure {}

  record Choice(List<Fragment> branches) implements Structure {}

  /**
   * Zero or more iterations, of which the last one captures.
   *
   * @param continuations the state after each iteration; the last one serves all further iterations
   */
  record Loop(Fragment body, List<Integer> continuations) implements Structure {}
}
