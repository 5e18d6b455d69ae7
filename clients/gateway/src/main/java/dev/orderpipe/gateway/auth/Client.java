package dev.orderpipe.gateway.auth;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.gateway.input.JsonFields;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One version of a client's file. */
public record Client(String name, String passwordHash, Permissions permissions) {
  private static final String PASSWORD_HASH = "password_sha256";
  private static final String ACCOUNTS = "accounts";

  /** Has no effect. Release 0.3.0 wrote it. */
  private static final String REUSES_IDS = "reuses_ids";

  private static final List<String> FIELD_NAMES =
      Stream.concat(
              Stream.of(PASSWORD_HASH, ACCOUNTS, REUSES_IDS),
              Stream.concat(
                  Stream.of(Privilege.values()).map(Privilege::getFieldName),
                  Stream.of(ClientOption.values()).map(ClientOption::getFieldName)))
          .toList();

  static Client parseJson(String name, byte[] json) {
    JsonFields fields = JsonFields.parse(json, FIELD_NAMES);
    AccountSet accounts = AccountSet.parse(fields.getString(ACCOUNTS));
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (Privilege privilege : Privilege.values()) {
      if (isSet(fields, privilege.getFieldName())) {
        privileges.add(privilege);
      }
    }
    Set<ClientOption> options =
        Stream.of(ClientOption.values())
            .filter(option -> isSet(fields, option.getFieldName()))
            .collect(Collectors.toSet());
    return new Client(
        name, fields.getString(PASSWORD_HASH), new Permissions(accounts, privileges, options));
  }

  private static boolean isSet(JsonFields fields, String flagName) {
    return fields.hasField(flagName) && fields.getBoolean(flagName);
  }

  String formatJson() {
    ObjectNode object =
        JsonNodeFactory.instance
            .objectNode()
            .put(PASSWORD_HASH, passwordHash)
            .put(ACCOUNTS, permissions.accounts().toString());
    for (Privilege privilege : Privilege.values()) {
      object.put(privilege.getFieldName(), permissions.privileges().contains(privilege));
    }
    for (ClientOption option : ClientOption.values()) {
      object.put(option.getFieldName(), permissions.hasOption(option));
    }
    return object.toPrettyString();
  }
}
