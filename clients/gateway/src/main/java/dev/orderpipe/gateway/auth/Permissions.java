package dev.orderpipe.gateway.auth;

import dev.orderpipe.protocol.AccountIds;
import java.util.Set;

/** What an authenticated client may do. */
public record Permissions(
    AccountSet accounts, Set<Privilege> privileges, Set<ClientOption> options) {
  public Permissions {
    privileges = Set.copyOf(privileges);
    options = Set.copyOf(options);
  }

  public Permissions(AccountSet accounts, Set<Privilege> privileges) {
    this(accounts, privileges, Set.of());
  }

  public boolean hasOption(ClientOption option) {
    return options.contains(option);
  }

  /** Precedes every request but a query. */
  public void checkMaySubmit() {
    if (hasOption(ClientOption.DROP_COPY)) {
      throw new PermissionException("a drop-copy client may submit only queries");
    }
  }

  /** Returns {@code account} if the client may use it. */
  public long checkAccount(long account) {
    if (!accounts.contains(account)) {
      throw new PermissionException(
          "this client may not use account " + AccountIds.format(account));
    }
    return account;
  }

  /** Returns the account of a request that names none. */
  public long getOnlyAccount() {
    return accounts
        .findOnlyAccount()
        .orElseThrow(
            () ->
                new PermissionException(
                    "Account(1) is missing, and this client has several accounts"));
  }

  public void checkPrivilege(Privilege privilege) {
    if (!privileges.contains(privilege)) {
      throw new PermissionException(
          "this client may not submit " + privilege.toString().replace('_', ' '));
    }
  }
}
