package dev.orderpipe.simulatedio;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link KnownIssue}. */
final class KnownIssueExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    KnownIssue issue = invocationContext.getExecutable().getAnnotation(KnownIssue.class);
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
      if (Pattern.compile(issue.failure()).matcher(message).find()) {
        throw new TestAbortedException("known issue: " + issue.cause(), failure);
      }
      throw new AssertionError(
          "expected a failure that matches '%s', but got: %s".formatted(issue.failure(), message),
          failure);
    }
    throw new AssertionError("the test passes, so remove @KnownIssue and the README's entry");
  }
}
