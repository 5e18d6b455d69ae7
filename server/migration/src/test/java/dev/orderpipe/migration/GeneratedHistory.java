package dev.orderpipe.migration;

import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Draws undated requests on which the rules of release 0.3.0 and of this build agree: an ID recurs
 * only on its own day, as a retry or a conflict, and a fill has an ID that no other type has.
 */
final class GeneratedHistory {
  static final int ACCOUNT_COUNT = 6;

  private static final List<String> SYMBOLS = List.of("IBM", "BRK.B", "ABCDEFGH");
  private static final List<RecordType> TRANSFER_TYPES =
      List.of(RecordType.DEPOSIT, RecordType.DEPOSIT, RecordType.WITHDRAWAL, RecordType.SETTLEMENT);

  private record Order(long account, TextField id) {}

  private final RandomGenerator random;
  private final List<RequestEncoder> requestsOfDay = new ArrayList<>();
  private final List<Order> orders = new ArrayList<>();
  private int firstOrderOfDay;
  private int idCount;

  GeneratedHistory(RandomGenerator random) {
    this.random = random;
  }

  void closeDay() {
    requestsOfDay.clear();
    firstOrderOfDay = orders.size();
  }

  RequestEncoder drawRequest() {
    if (!requestsOfDay.isEmpty() && random.nextInt(8) == 0) {
      return drawElement(requestsOfDay);
    }
    RequestEncoder request = drawNewRequest();
    if (random.nextInt(4) == 0) {
      request.setClient(TextField.of("desk"));
    }
    requestsOfDay.add(request);
    return request;
  }

  private RequestEncoder drawNewRequest() {
    RequestEncoder request = new RequestEncoder();
    long account = random.nextInt(1, ACCOUNT_COUNT + 2);
    TextField id = drawId();
    int kind = random.nextInt(100);
    if (kind < 40 || orders.size() == firstOrderOfDay) {
      orders.add(new Order(account, id));
      return request.encodeOrder(
          account, id, drawSymbol(), drawSide(), random.nextInt(1, 20), drawPrice());
    }
    Order order = orders.get(random.nextInt(Math.max(0, orders.size() - 60), orders.size()));
    if (kind < 55) {
      return request.encodeCancel(
          order.account(),
          id,
          order.id(),
          random.nextInt(3) == 0 ? drawSymbol() : null,
          random.nextInt(3) == 0 ? drawSide() : Side.NULL_VAL);
    } else if (kind < 75) {
      return request.encodeFill(
          order.account(), id, order.id(), random.nextInt(1, 12), drawPrice());
    } else if (kind < 95) {
      return request.encodeTransfer(
          drawElement(TRANSFER_TYPES), account, id, random.nextInt(1, 9000));
    } else if (kind < 96) {
      return request.encodeIdentity(RecordType.MASS_CANCEL, account, id);
    }
    Order reused = orders.getLast();
    return request.encodeTransfer(RecordType.DEPOSIT, reused.account(), reused.id(), 1);
  }

  /** The wire format packs a UUID, whose key must still be that of its text. */
  private TextField drawId() {
    return TextField.of(
        random.nextBoolean()
            ? "id-" + ++idCount
            : new UUID(random.nextLong(), random.nextLong()).toString());
  }

  private TextField drawSymbol() {
    return TextField.of(drawElement(SYMBOLS));
  }

  private Side drawSide() {
    return random.nextBoolean() ? Side.BUY : Side.SELL;
  }

  private long drawPrice() {
    return random.nextInt(90, 110);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
