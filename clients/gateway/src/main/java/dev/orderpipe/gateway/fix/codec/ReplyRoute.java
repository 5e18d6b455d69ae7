package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routing fields of a reply's header: those of its request, with the direction reversed. */
public final class ReplyRoute {
  public static final ReplyRoute NONE = new ReplyRoute(List.of());

  private record Field(int tag, String value) {}

  private final List<Field> fields;

  private ReplyRoute(List<Field> fields) {
    this.fields = fields;
  }

  /** Returns {@code likelyRoute} if that is the route of {@code request}, without allocating. */
  public static ReplyRoute readRoute(InboundMessage request, ReplyRoute likelyRoute) {
    if (likelyRoute.matchesRequest(request)) {
      return likelyRoute;
    }
    List<Field> fields = new ArrayList<>();
    for (int index = 0; index < request.getFieldCount(); index++) {
      int tag = findReversedTag(request, index);
      if (tag != 0 && fields.stream().noneMatch(field -> field.tag == tag)) {
        fields.add(new Field(tag, request.getValueAt(index).toString()));
      }
    }
    return new ReplyRoute(fields);
  }

  /** Call it before any field of the body is added. */
  public void addFields(MessageWriter reply) {
    for (int index = 0; index < fields.size(); index++) {
      reply.addText(fields.get(index).tag, fields.get(index).value);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof ReplyRoute route && fields.equals(route.fields));
  }

  @Override
  public int hashCode() {
    return fields.hashCode();
  }

  private boolean matchesRequest(InboundMessage request) {
    int matchCount = 0;
    for (int index = 0; index < request.getFieldCount(); index++) {
      int tag = findReversedTag(request, index);
      if (tag != 0) {
        Field field = matchCount < fields.size() ? fields.get(matchCount++) : null;
        if (field == null
            || field.tag != tag
            || !request.getValueAt(index).contentEquals(field.value)) {
          return false;
        }
      }
    }
    return matchCount == fields.size();
  }

  /** Returns 0 unless the field at {@code index} is a routing field with a value. */
  private static int findReversedTag(InboundMessage request, int index) {
    int tag =
        switch (request.getTag(index)) {
          case FIX44Tags.SenderSubID -> FIX44Tags.TargetSubID;
          case FIX44Tags.TargetSubID -> FIX44Tags.SenderSubID;
          case FIX44Tags.SenderLocationID -> FIX44Tags.TargetLocationID;
          case FIX44Tags.TargetLocationID -> FIX44Tags.SenderLocationID;
          case FIX44Tags.OnBehalfOfCompID -> FIX44Tags.DeliverToCompID;
          case FIX44Tags.DeliverToCompID -> FIX44Tags.OnBehalfOfCompID;
          case FIX44Tags.OnBehalfOfSubID -> FIX44Tags.DeliverToSubID;
          case FIX44Tags.DeliverToSubID -> FIX44Tags.OnBehalfOfSubID;
          case FIX44Tags.OnBehalfOfLocationID -> FIX44Tags.DeliverToLocationID;
          case FIX44Tags.DeliverToLocationID -> FIX44Tags.OnBehalfOfLocationID;
          default -> 0;
        };
    return tag == 0 || request.getValueAt(index).isEmpty() ? 0 : tag;
  }
}
