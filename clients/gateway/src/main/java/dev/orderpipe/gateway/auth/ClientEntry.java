package dev.orderpipe.gateway.auth;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.orderpipe.gateway.input.JsonFields;

/** The content of one client's file. */
record ClientEntry(String passwordHash, Permissions permissions) {
  private static final String PASSWORD_HASH = "password_sha256";
  private static final String ACCOUNTS = "accounts";
  private static final String ALLOW_DEPOSITS = "allow_deposits";

  static ClientEntry parseJson(String json) {
    JsonFields fields = JsonFields.parse(json, PASSWORD_HASH, ACCOUNTS, ALLOW_DEPOSITS);
    AccountSet accounts = AccountSet.parse(fields.getString(ACCOUNTS));
    return new ClientEntry(
        fields.getString(PASSWORD_HASH),
        new Permissions(accounts, fields.getBoolean(ALLOW_DEPOSITS)));
  }

  String formatJson() {
    return JsonNodeFactory.instance
        .objectNode()
        .put(PASSWORD_HASH, passwordHash)
        .put(ACCOUNTS, permissions.accounts().toString())
        .put(ALLOW_DEPOSITS, permissions.allowDeposits())
        .toPrettyString();
  }
}
