package dev.orderpipe.simulatedio;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that demonstrates an open bug. It is reported as skipped if it fails in the stated
 * way. It fails if it passes, or fails in any other way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
  String cause();

  /** A regular expression that occurs in the failure's message, whose line breaks are spaces. */
  String failure();
}
