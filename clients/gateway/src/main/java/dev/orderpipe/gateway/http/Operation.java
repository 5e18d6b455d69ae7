package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.dispatch.Answer;
import java.util.function.Function;

/** What to ask the cluster, and how its answer becomes a response or an {@link HttpError}. */
record Operation(Request request, Function<Answer, Response> responseFactory) {}
