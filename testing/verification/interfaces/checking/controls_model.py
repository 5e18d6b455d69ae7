"""The kill switches and order limits of docs/operating/operations.md, for one partition."""

from request_fields import Fields, Request, format_money, parse_money

NO_LIMITS = (0, 0)


class ControlsModel:
    """A scope is named as in the audit, such as `firm` or `account 7`."""

    def __init__(self) -> None:
        self._engaged_scopes: set[str] = set()
        self._limits: dict[str, tuple[int, int]] = {}

    def apply_setting(self, setting: str) -> None:
        scope, value = setting.split(": ")
        if value == "engaged":
            self._engaged_scopes.add(scope)
        elif value == "released":
            self._engaged_scopes.discard(scope)
        else:
            limits = dict(pair.split("=") for pair in value.split())
            self._limits[scope] = int(limits["max_quantity"]), parse_money(limits["max_value"])

    def check_order(self, order: Request, gateway: int) -> str:
        account = f"account {order.account}"
        if self._engaged_scopes & {"firm", account, f"client {order.client}", f"gateway {gateway}"}:
            return "kill_switch"
        account_quantity, account_value = self._limits.get(account, NO_LIMITS)
        firm_quantity, firm_value = self._limits.get("firm", NO_LIMITS)
        if 0 < (account_quantity or firm_quantity) < order.quantity:
            return "quantity_limit"
        if 0 < (account_value or firm_value) < order.quantity * order.price:
            return "value_limit"
        return "ok"

    def list_controls(self) -> Fields:
        listing = {}
        for scope in self._engaged_scopes | self._limits.keys():
            quantity, value = self._limits.get(scope, NO_LIMITS)
            is_engaged = scope in self._engaged_scopes
            control = [is_engaged, quantity or None, format_money(value) if value else None]
            if any(control):
                listing[scope] = control
        return listing
