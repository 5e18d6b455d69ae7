/**
 * The gateway library. {@link dev.orderpipe.client.GatewayClient} is thread-safe and returns
 * futures. {@link dev.orderpipe.client.Gateway}, on which it is built, is single-threaded and
 * allocates nothing per request.
 */
package dev.orderpipe.client;
