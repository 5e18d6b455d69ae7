package dev.orderpipe.protocol.config;

import static java.util.stream.Collectors.joining;

import dev.orderpipe.protocol.Ranges;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;

/**
 * The {@code [tuning]} table. It affects only speed and resource use, never a decision.
 *
 * @param profile null lets each machine select its own
 * @param spinDuration null for the profile's value
 * @param jvmOptions follow the profile's JVM options of a node
 */
public record TuningConfig(
    @Nullable ProfileName profile, @Nullable Duration spinDuration, List<String> jvmOptions) {
  public static final TuningConfig DEFAULT = new TuningConfig(null, null, List.of());

  /** Whether a machine has a core for each of its nodes. */
  public enum ProfileName {
    DEDICATED,
    SHARED;

    static ProfileName parse(String text) {
      return Stream.of(values())
          .filter(name -> name.toString().equals(text))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "expected \"dedicated\" or \"shared\", but found \"" + text + '"'));
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public TuningConfig {
    jvmOptions = List.copyOf(jvmOptions);
    if (spinDuration != null) {
      Ranges.checkRange(
          "spin_microseconds", TimeUnit.MICROSECONDS.convert(spinDuration), 0, 10_000);
    }
    for (String option : jvmOptions) {
      if (!option.matches("-\\S+")) {
        throw new IllegalArgumentException(
            "JVM option \"" + option + "\" must start with - and contain no space");
      }
    }
  }

  static TuningConfig parseTable(TomlTableReader table) throws ConfigException {
    table.checkKeys("profile", "spin_microseconds", "jvm_options");
    try {
      return new TuningConfig(
          table.hasKey("profile") ? table.parseString("profile", ProfileName::parse) : null,
          table.hasKey("spin_microseconds")
              ? Duration.ofNanos(1000L * table.getInt("spin_microseconds", 0))
              : null,
          table.hasKey("jvm_options")
              ? table.parseStrings("jvm_options", String::strip)
              : List.of());
    } catch (IllegalArgumentException e) {
      throw table.createError(e);
    }
  }

  String formatTable() {
    StringBuilder text = new StringBuilder("\n[tuning]\n");
    text.append(
        "# By default, a machine with a core per node uses \"dedicated\", and others use"
            + " \"shared\".\n");
    text.append(profile == null ? "# profile = \"shared\"\n" : "profile = \"" + profile + "\"\n");
    if (spinDuration != null) {
      text.append("spin_microseconds = " + TimeUnit.MICROSECONDS.convert(spinDuration) + "\n");
    }
    return text
        + jvmOptions.stream()
            .map(option -> "\"" + Toml.tomlEscape(option) + '"')
            .collect(joining(", ", "jvm_options = [", "]\n"));
  }
}
