package dev.orderpipe.gateway.auth;

/** What an authenticated client may do. */
public record Permissions(AccountSet accounts, boolean allowDeposits) {
  /** Returns {@code account} if the client may use it. */
  public long checkAccount(long account) {
    if (!accounts.contains(account)) {
      throw new PermissionException("this client may not use account " + account);
    }
    return account;
  }

  public void checkDeposits() {
    if (!allowDeposits) {
      throw new PermissionException("this client may not make deposits");
    }
  }
}
