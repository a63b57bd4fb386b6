/**
 * A coordinator's HTTP port: the monitoring page with its JSON API, Prometheus metrics, and health
 * checks. Depends on {@code session} and the packages below it.
 *
 * <p>Everything but the two health checks needs a SQL user's password. Workers are polled only
 * while somebody asks, so an unused page costs nothing. The page is three static files that build
 * the DOM from JSON with text nodes only.
 */
package dev.trivet.web;
