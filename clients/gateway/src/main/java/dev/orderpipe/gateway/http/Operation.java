package dev.orderpipe.gateway.http;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.protocol.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What to ask the cluster, and how its answer becomes a response or an {@link HttpError}. */
record Operation(Calls calls, Function<DispatchResult, Response> responseFactory) {
  /** Submits one or more requests. */
  @FunctionalInterface
  interface Calls {
    /** {@code listener} is called once, on any thread. */
    void submitCalls(SharedPipeline pipeline, Consumer<DispatchResult> listener);
  }

  Operation(Request request, Function<DispatchResult, Response> responseFactory) {
    this((pipeline, listener) -> pipeline.submitCall(request, listener), responseFactory);
  }

  /** The answer to {@code requests} is one that is no acceptance, if there is any. */
  static Calls submitAll(List<Request> requests) {
    return (pipeline, listener) -> {
      AtomicInteger missingCount = new AtomicInteger(requests.size());
      AtomicReference<@Nullable DispatchResult> failure = new AtomicReference<>();
      Consumer<DispatchResult> collector =
          answer -> {
            if (answer.reason().outcome() != Outcome.ACCEPTED) {
              // An undecided answer prevails, because it tells the client to resend.
              failure.updateAndGet(
                  earlier -> earlier instanceof DispatchResult.Undecided ? earlier : answer);
            }
            if (missingCount.decrementAndGet() == 0) {
              listener.accept(Objects.requireNonNullElse(failure.get(), answer));
            }
          };
      requests.forEach(request -> pipeline.submitCall(request, collector));
    };
  }
}
