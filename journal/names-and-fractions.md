# Account names and six decimals in one `long`

Accounts needed names such as `5DB-10042-1`, and quantities and prices six decimals. Records, tables and the Java API hold each in
one `long`, and releases have stored every positive value of it.

## Accounts

| Option | Result |
|---|---|
| A directory from names to numbers | A lookup per request, in the gateway too, because the account selects the partition |
| 12 characters of 40, in the range from 2^61 up | Fits, but a large account number in an old audit row would print as a name |
| 12 characters of 38, in the negative range | No `.` or `_` |
| **38 characters for the length 12, and 40 for shorter names** | 8.98e18 of the 9.22e18 negative values. Every positive value stays a number |

62 letters and digits would fit only 10 characters, so letter case is folded. A group's ID is that of its name with the colon, which no account can have.

## Quantities and prices

| Option | Result |
|---|---|
| Millionths everywhere | The range falls from 9.2e18 shares to 9.2e12, so some stored orders could not be migrated. The fingerprints of old requests would change, and every standard request would take 3 bytes more |
| A second field for the fraction | Two columns in each table, and two arguments in each call |
| **The sign bit marks a count of millionths, used only if the value needs it** | Standard traffic keeps its bytes, and tests one bit. A fraction takes 8 bytes in the log |

The form is canonical, so identity and duplicates compare `long`s. Its risk is a negative argument that passes for a huge fraction. So the
methods that take whole units still reject negative values, and only `Request.setContent` takes the packed form.

## What failed

`replay` rejects a row that is also valid with two cells joined into one number. With fractions, `10,412.50` became such a
number, and files that a release accepted were refused. A joined reading now counts only with a whole quantity.

The order stage tracked whether a dropped date could still have an open order, to ask a fill for its `order_day`. Good-till-cancelled orders and
pending expiries would have needed two exceptions. Every undated order is in the permanent index, so the day is now required for any other order once a date was dropped.
