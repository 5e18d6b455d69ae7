package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.filter.AccountRanges;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientOption;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.KillSwitchClient;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A client whose orders this gateway follows. Its changes are reported from {@code startSequences}
 * on. The orders up to those are in the book once it is complete. Thread-safe.
 */
public final class Subscription implements OrderViewer {
  private static final int MAX_NUMBER_BYTES = 10;

  private final String name;
  private final long clientHash;
  private final @Nullable AccountSet dropCopyAccounts;

  /** By partition. A partition beyond them is newer, and so is reported from its first record. */
  volatile long[] startSequences;

  /** The end of the events when the subscription began. */
  private final long startOffset;

  volatile boolean isComplete;

  /** The end of the events of the backfill, once they are committed. */
  volatile long completionOffset = Long.MAX_VALUE;

  volatile boolean cancelsOnDisconnect;
  volatile long lastUseMicros;

  // The holder of the book's lock uses these.
  long storedUseMicros;
  long recordOffset;

  Subscription(
      String name, @Nullable AccountSet dropCopyAccounts, long[] startSequences, long startOffset) {
    this.startOffset = startOffset;
    this.name = name;
    this.dropCopyAccounts = dropCopyAccounts;
    this.startSequences = startSequences;
    Buffer text = new Buffer(1 + name.length());
    TextField.of(name).encodeTo(text, 0);
    clientHash = KillSwitchClient.hashName(text, 0);
  }

  public String getName() {
    return name;
  }

  public long getClientHash() {
    return clientHash;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public boolean isDropCopy() {
    return dropCopyAccounts != null;
  }

  /** Returns whether the earlier orders precede {@code offset}. */
  public boolean isCompleteAt(long offset) {
    return offset >= completionOffset;
  }

  /** Returns whether this subscription covers what the file of {@code client} asks for. */
  public boolean matchesClient(Client client) {
    return formatDropCopyAccounts().equals(Objects.toString(findDropCopyAccounts(client), ""));
  }

  static @Nullable AccountSet findDropCopyAccounts(Client client) {
    return client.permissions().hasOption(ClientOption.DROP_COPY)
        ? client.permissions().accounts()
        : null;
  }

  public boolean cancelsOnDisconnect() {
    return cancelsOnDisconnect;
  }

  /**
   * Of another's order, a client gets the events that begin and end its own request. If those are
   * backfilled, the request's answer has already reported them.
   */
  @Override
  public boolean receivesChange(OrderEvent event) {
    return isAfterStart(event.partition, event.sequence)
        && (coversOrder(event.clientHash, event.account)
            || (!event.isBackfilled && concernsOwnRequest(event)));
  }

  private boolean concernsOwnRequest(OrderEvent event) {
    return event.answersRequestOf(clientHash)
        || event.supersededClientHash == clientHash
        || (event.cancelClientHash == clientHash && !event.isCancelPending())
        || (event.replaceClientHash == clientHash && !event.isReplacePending());
  }

  @Override
  public boolean coversOrder(long orderClientHash, long account) {
    return orderClientHash == clientHash
        || (dropCopyAccounts != null && dropCopyAccounts.contains(account));
  }

  boolean isAfterStart(int partition, long sequence) {
    long[] starts = startSequences;
    return partition >= starts.length || sequence > starts[partition];
  }

  AccountRanges getDropCopyRanges() {
    return dropCopyAccounts == null ? AccountRanges.EMPTY : dropCopyAccounts.getRanges();
  }

  private String formatDropCopyAccounts() {
    return Objects.toString(dropCopyAccounts, "");
  }

  int computeMaxEncodedBytes() {
    return name.length()
        + formatDropCopyAccounts().length()
        + MAX_NUMBER_BYTES * (startSequences.length + 16);
  }

  void encodeFields(FieldCodec output) {
    storedUseMicros = lastUseMicros;
    output.rewind(computeMaxEncodedBytes());
    output.putString(name).putString(formatDropCopyAccounts()).putNumber(startSequences.length);
    LongStream.of(startSequences).forEach(output::putNumber);
    output.putNumber(startOffset);
    output.putNumber(Flags.encode(isComplete)).putNumber(Flags.encode(cancelsOnDisconnect));
    output.putNumber(storedUseMicros);
  }

  static Subscription decodeFields(FieldCodec input) {
    String name = input.readString();
    String accounts = input.readString();
    long[] startSequences = LongStream.generate(input::readNumber).limit(input.readInt()).toArray();
    Subscription subscription =
        new Subscription(
            name,
            accounts.isEmpty() ? null : AccountSet.parse(accounts),
            startSequences,
            input.readNumber());
    subscription.isComplete = input.readInt() != 0;
    subscription.completionOffset = subscription.isComplete ? 0 : Long.MAX_VALUE;
    subscription.cancelsOnDisconnect = input.readInt() != 0;
    subscription.storedUseMicros = input.readNumber();
    subscription.lastUseMicros = subscription.storedUseMicros;
    return subscription;
  }
}
