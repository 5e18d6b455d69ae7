package dev.orderpipe.examples.router;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamException;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The whole state of a {@link DemoExchange}, which keeps it in one file. */
final class DemoBook implements Serializable {
  private static final long serialVersionUID = 2;

  /** An order with an open quantity. */
  static final class Order implements Serializable {
    private static final long serialVersionUID = 1;

    final long sequence;
    final long account;
    final String id;
    final int tradingDay;
    final int dayForVenueEvents;
    final String client;
    final String symbol;
    final Side side;
    final TimeInForce timeInForce;

    /** Its own ID, and those of all its replaces. */
    final ArrayList<String> names = new ArrayList<>();

    /** 0 for a market order. */
    BigDecimal limit;

    BigDecimal openQuantity;
    BigDecimal filledQuantity;

    Order(FeedEvent event, OrderState state) {
      sequence = event.getSequence();
      account = event.getAccount();
      id = event.getId();
      tradingDay = event.getTradingDay();
      dayForVenueEvents = event.getDayForVenueEvents();
      client = event.getClient();
      symbol = event.getSymbol();
      side = event.getSide();
      timeInForce = Objects.requireNonNull(event.getTimeInForce());
      limit = state.decimalPrice();
      openQuantity = state.decimalOpenQuantity();
      filledQuantity = state.decimalFilledQuantity();
    }
  }

  private record Name(long account, String id) implements Serializable {}

  final HashMap<String, BigDecimal> pricesBySymbol = new HashMap<>();
  final ArrayList<VenueReport> unacknowledgedReports = new ArrayList<>();

  /** By partition, the sequence number of the last event that the exchange has handled. */
  final HashMap<Integer, Long> lastSequences = new HashMap<>();

  private final LinkedHashSet<Order> orders = new LinkedHashSet<>();
  private final HashMap<Name, Order> ordersByName = new HashMap<>();

  /** Returns an empty book if {@code file} does not exist. */
  static DemoBook load(Path file) throws IOException {
    if (!Files.exists(file)) {
      return new DemoBook();
    }
    try (var input = new ObjectInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      return (DemoBook) input.readObject();
    } catch (ClassNotFoundException | ObjectStreamException | EOFException e) {
      throw new IOException(file + " is not the book of this demo exchange", e);
    }
  }

  void save(Path file) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var output = new ObjectOutputStream(bytes)) {
      output.writeObject(this);
    }
    Router.replaceFile(file, bytes.toByteArray());
  }

  /** Adds {@code order} with its first name, or gives it a further one. */
  void addName(Order order, String id) {
    orders.add(order);
    order.names.add(id);
    ordersByName.put(new Name(order.account, id), order);
  }

  @Nullable Order findOrder(long account, String id) {
    return ordersByName.get(new Name(account, id));
  }

  List<Order> listOrders(Predicate<Order> filter) {
    return orders.stream().filter(filter).toList();
  }

  void removeOrder(Order order) {
    orders.remove(order);
    order.names.forEach(id -> ordersByName.remove(new Name(order.account, id), order));
  }
}
