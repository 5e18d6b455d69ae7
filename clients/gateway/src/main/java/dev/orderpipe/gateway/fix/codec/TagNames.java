package dev.orderpipe.gateway.fix.codec;

import static dev.orderpipe.gateway.fix.codec.InboundMessage.TAG_LIMIT;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.lang.reflect.Field;
import java.util.Arrays;

/** The FIX 4.4 names of tags, for error messages. */
public final class TagNames {
  private static final String[] NAMES = readNames();

  private TagNames() {}

  /** Returns a text such as {@code Price(44)}, or {@code tag 5001} if FIX 4.4 lacks the tag. */
  public static String getName(int tag) {
    return tag < TAG_LIMIT ? NAMES[tag] : "tag " + tag;
  }

  private static String[] readNames() {
    String[] names = new String[TAG_LIMIT];
    Arrays.setAll(names, tag -> "tag " + tag);
    try {
      for (Field constant : FIX44Tags.class.getFields()) {
        int tag = constant.getInt(null);
        names[tag] = constant.getName() + "(" + tag + ")";
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("FIX44Tags has only public constants", e);
    }
    return names;
  }
}
