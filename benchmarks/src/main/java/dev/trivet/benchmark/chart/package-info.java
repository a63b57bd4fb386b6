/** SVG charts of benchmark results, and the sampler of the workers' utilization that feeds them. */
package dev.trivet.benchmark.chart;
