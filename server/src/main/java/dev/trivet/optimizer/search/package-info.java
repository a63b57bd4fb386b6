/**
 * The search for a distributed plan. Each logical node yields a {@code Frontier} of {@code
 * Candidate}s, none of which is better than another in time, memory and partitioning together.
 * {@code JoinSearch} combines the frontiers of a join graph's inputs by dynamic programming, {@code
 * JoinMethods} offers the ways in which two inputs can meet, and {@code PlanBuilder} turns the best
 * candidate into fragments. Depends on {@code rewrite}, {@code estimate} and {@code cost}.
 */
package dev.trivet.optimizer.search;
