package dev.orderpipe.gateway.http;

import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The POST operations of {@code openapi.yaml} that have an ID: their paths, privileges and fields.
 */
enum Submission {
  ORDER("orders", null, "symbol side quantity price order_type time_in_force"),
  CANCEL("cancels", null, "order_id order_day"),
  REPLACE("replaces", null, "order_id order_day quantity price"),
  MASS_CANCEL("mass-cancels", null, ""),
  DEPOSIT("deposits", Privilege.DEPOSITS, "amount"),
  WITHDRAWAL("withdrawals", Privilege.WITHDRAWALS, "amount"),
  SETTLEMENT("settlements", Privilege.SETTLEMENTS, "amount"),
  FILL("fills", Privilege.FILLS, "order_id order_day symbol side quantity price"),
  BUST("busts", Privilege.VENUE_EVENTS, "order_id order_day symbol side quantity price"),
  VENUE_CANCEL("venue-cancels", Privilege.VENUE_EVENTS, "order_id order_day"),
  VENUE_REPLACE("venue-replaces", Privilege.VENUE_EVENTS, "order_id order_day"),
  VENUE_REJECT("venue-rejects", Privilege.VENUE_EVENTS, "order_id order_day reject_subject"),
  OPEN_ACCOUNT("accounts", Privilege.ACCOUNT_CHANGES, "account_type"),
  SET_ACCOUNT_STATUS("account-statuses", Privilege.ACCOUNT_CHANGES, "account_status"),
  SET_BALANCE("balances", Privilege.LOADS, "amount"),
  SET_POSITION("positions", Privilege.LOADS, "symbol side quantity");

  static final String TRADING_DAY = "trading_day";

  private static final Map<String, Submission> BY_PATH =
      Stream.of(values())
          .collect(Collectors.toMap(submission -> submission.path, submission -> submission));

  final String path;

  /** The parsed {@link #path}, which saves parsing the target of most requests. */
  final URI uri;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  final List<String> fieldNames;

  private final @Nullable Privilege privilege;

  Submission(String resource, @Nullable Privilege privilege, String ownFieldNames) {
    this.privilege = privilege;
    path = "/v1/" + resource;
    uri = URI.create(path);
    fieldNames =
        List.of(
            ("account id trading_day transact_time trader capacity " + ownFieldNames).split(" "));
  }

  static @Nullable Submission findByPath(String path) {
    return BY_PATH.get(path);
  }

  void checkPrivilege(Permissions permissions) {
    permissions.checkMaySubmit();
    if (privilege != null) {
      permissions.checkPrivilege(privilege);
    }
  }
}
