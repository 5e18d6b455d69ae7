openapi: 3.0.3
info:
  title: orderpipe gateway
  version: "1"
  description: >-
    Each POST gets one durable decision, and takes no query parameters. Its key is its account, id
    and trading_day, as sent. After status 503 or 504, or a lost connection, send the same body
    again through any gateway.
servers:
  - url: /
security:
  - basic: []
paths:
  /v1/orders:
    post:
      operationId: submitOrder
      summary: Submit an order
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Order"}
      responses: &decisionResponses
        "200": {$ref: "#/components/responses/Decision"}
        "410": {$ref: "#/components/responses/Undecided"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/cancels:
    post:
      operationId: submitCancel
      summary: Cancel an open order
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Cancel"}
      responses: *decisionResponses
  /v1/replaces:
    post:
      operationId: submitReplace
      summary: Change an open order's quantity and limit
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Replace"}
      responses: *decisionResponses
  /v1/deposits:
    post:
      operationId: submitDeposit
      summary: Add to an account's balance. Needs the deposit permission
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Deposit"}
      responses: *decisionResponses
  /v1/withdrawals:
    post:
      operationId: submitWithdrawal
      summary: Subtract from the balance that no exposure binds. Needs the withdrawal permission
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Deposit"}
      responses: *decisionResponses
  /v1/fills:
    post:
      operationId: submitFill
      summary: Report an execution, also of an order that is no longer open. Needs the fill permission
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Fill"}
      responses: *decisionResponses
  /v1/settlements:
    post:
      operationId: submitSettlement
      summary: Release filled exposure. Needs the settlement permission
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Deposit"}
      responses: *decisionResponses
  /v1/mass-cancels:
    post:
      operationId: submitMassCancel
      summary: Cancel all open orders of an account, of every client
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MassCancel"}
      responses: *decisionResponses
  /v1/busts:
    post:
      operationId: submitBust
      summary: Reverse a fill, whose values it repeats under its own id. Needs the permission for venue events
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Fill"}
      responses: *decisionResponses
  /v1/venue-cancels:
    post:
      operationId: submitVenueCancel
      summary: Report that the venue has cancelled an order. Needs the permission for venue events
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Cancel"}
      responses: *decisionResponses
  /v1/venue-replaces:
    post:
      operationId: submitVenueReplace
      summary: Report that the venue has confirmed the replace order_id. Needs the permission for venue events
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Cancel"}
      responses: *decisionResponses
  /v1/venue-rejects:
    post:
      operationId: submitVenueReject
      summary: Report that the venue has rejected an order, a cancel or a replace. Needs the permission for venue events
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/VenueReject"}
      responses: *decisionResponses
  /v1/accounts:
    post:
      operationId: openAccount
      summary: Open a named account, or set a numbered one's type. Needs the permission for account changes
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AccountOpening"}
      responses: *decisionResponses
  /v1/account-statuses:
    post:
      operationId: setAccountStatus
      summary: Set what an account may do. Needs the permission for account changes
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AccountStatusChange"}
      responses: *decisionResponses
  /v1/balances:
    post:
      operationId: setBalance
      summary: Set a balance, which may be 0. Needs the permission for loads
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Deposit"}
      responses: *decisionResponses
  /v1/positions:
    post:
      operationId: setPosition
      summary: Set a cash account's position. Needs the permission for loads
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PositionLoad"}
      responses: *decisionResponses
  /v1/reference-prices:
    post:
      operationId: setReferencePrices
      summary: Set reference prices in all partitions. Needs the permission for reference prices
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReferencePrices"}
      responses: *decisionResponses
  /health:
    get:
      operationId: getHealth
      summary: Tell whether every partition decides cancels from this gateway, and orders too
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Read an account's state and the current trading day
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200":
          description: The confirmed state
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AccountState"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/accounts/{account}/requests/{id}:
    get:
      operationId: getDecision
      summary: Read a request's decision without executing anything
      description: After status 404, a request that is in flight can still be decided.
      parameters: &searchParameters
        - $ref: "#/components/parameters/Account"
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - name: trading_day
          in: query
          description: Without it, the undated requests and the two kept dates are searched
          schema: {$ref: "#/components/schemas/TradingDay"}
      responses: *decisionResponses
  /v1/accounts/{account}/orders/{id}:
    get:
      operationId: getOrder
      summary: Read an order's current status
      parameters: *searchParameters
      responses:
        "200":
          description: The confirmed state
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderState"}
        "410": {$ref: "#/components/responses/Undecided"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/accounts/{account}/orders:
    get:
      operationId: listOpenOrders
      summary: Read a page of an account's open orders
      parameters:
        - $ref: "#/components/parameters/Account"
        - &cursor {name: cursor, in: query, description: The previous page's next_cursor, schema: {type: string}}
        - name: ids
          in: query
          description: >-
            Adds the id of each order that /v1/events covers for this client. The gateway then follows the
            client's orders, and answers 503 if it has not read the earlier ones within 5 s.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The confirmed state
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderPage"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/accounts/{account}/positions:
    get:
      operationId: listPositions
      summary: Read a page of an account's positions
      parameters:
        - $ref: "#/components/parameters/Account"
        - *cursor
      responses:
        "200":
          description: The confirmed state
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PositionPage"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/instruments/{symbol}:
    get:
      operationId: getInstrument
      summary: Read an instrument and its reference price
      parameters:
        - {name: symbol, in: path, required: true, schema: {$ref: "#/components/schemas/Symbol"}}
      responses:
        "200":
          description: The confirmed state
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Instrument"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Undecided"}
        "504": {$ref: "#/components/responses/Undecided"}
  /v1/events:
    get:
      operationId: followEvents
      summary: Follow the changes of the client's orders, or of a drop-copy client's accounts
      description: >
        Server-sent events. `start` precedes the changes, `change` has an OrderChange, and `heartbeat`
        follows 5 s of silence. Each has an ID, after which this gateway resumes without a gap or a
        repetition. `error` ends the stream.
      parameters:
        - {name: Last-Event-ID, in: header, description: Prevails over the query, schema: {type: string, pattern: "^[0-9]{1,18}$"}}
        - {name: after, in: query, description: The ID of the last event received, schema: {type: string, pattern: "^[0-9]{1,18}$"}}
        - name: snapshot
          in: query
          description: Instead of `after`. `state` events, each with a FollowedOrder and no ID, precede `start`
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The stream, which ends with the connection
          content:
            text/event-stream:
              schema: {type: string}
        "410": {$ref: "#/components/responses/Error"}
        "4XX": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    basic: {type: http, scheme: basic}
  parameters:
    Account:
      {name: account, in: path, required: true, schema: {$ref: "#/components/schemas/Account"}}
  responses:
    Decision:
      description: The durable decision, which can be a rejection
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Decision"}
    Health:
      description: Status 200 while every partition decides cancels, and otherwise 503
      content:
        application/json:
          schema:
            type: object
            required: [available]
            properties:
              available: {type: boolean, description: Whether orders are decided too}
              reason: {type: string, example: low_disk, description: Why orders are refused}
    Undecided:
      description: >-
        No decision. 503: this attempt was refused. 504: the outcome is unknown, or the trading day
        has not started. 410: it is unknown, and the trading day's decisions are no longer kept.
      content:
        application/json:
          schema:
            type: object
            required: [outcome, reason]
            properties:
              outcome: {type: string, enum: [refused, unknown]}
              reason: {type: string, example: unavailable}
    Error:
      description: >-
        This attempt executed nothing, which says nothing about other attempts.
        400: invalid field. 401: wrong credentials. 403: not permitted.
        404: not found. 405: wrong method.
        408: incomplete after 10 s. 413, 414, 431: body, target or headers over 8,192 bytes.
        415: wrong Content-Type.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: string}
  schemas:
    Account:
      description: A number, or a name whose letter case is not significant
      oneOf:
        - {type: integer, format: int64, minimum: 1, example: 17}
        - {type: string, pattern: "^[A-Za-z0-9][-A-Za-z0-9:._]{0,11}$", example: 5DB-10042-1}
    Id: {type: string, pattern: "^[ -~]{1,64}$", example: A-1}
    Money:
      description: A decimal number. Only a balance can be negative. In a request it may also be a JSON number.
      type: string
      pattern: '^-?[0-9]+(\.[0-9]{1,4})?$'
      example: "412.50"
    TradingDay:
      description: >-
        A date as yyyymmdd. The cluster keeps the two latest that had requests. Without a date, or
        with 0, the id can never be used again.
      type: integer
      format: int32
      minimum: 0
      example: 20270110
    OrderDay:
      description: >-
        The trading_day with which order_id was sent. Without it, a venue event of a dated order gets
        order_day_required. With it, a cancel or a replace matches no order of another date.
      allOf: [{$ref: "#/components/schemas/TradingDay"}]
    Symbol: {type: string, pattern: "^[ -~]{1,24}$", example: BRK/B}
    Side: {type: string, enum: [buy, sell, sell_short]}
    Quantity:
      description: Up to 6 decimals. In a request it may also be a string, and is 0 only in a load.
      type: number
      minimum: 0
      example: 0.5
    Price:
      description: A decimal number. In a request it is positive, and may also be a JSON number.
      type: string
      pattern: '^[0-9]+(\.[0-9]{1,6})?$'
      example: "0.60125"
    OrderType: {type: string, enum: [limit, market], default: limit}
    TimeInForce: {type: string, enum: [day, gtc, ioc], default: day}
    AccountType: {type: string, enum: [credit, cash], default: credit}
    AccountStatus: {type: string, enum: [active, closing_only, closed]}
    TransactTime: {type: string, format: date-time, description: "For the audit, like trader and capacity. A retry may change them"}
    Trader: {type: string, pattern: "^[ -~]{1,32}$"}
    Capacity: {type: string, enum: [agency, principal, riskless_principal, proprietary, individual, agent_for_member]}
    Order:
      description: A limit order has a price, and a market order none
      type: object
      additionalProperties: false
      required: [account, id, symbol, side, quantity]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {$ref: "#/components/schemas/Side"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        price: {$ref: "#/components/schemas/Price"}
        order_type: {$ref: "#/components/schemas/OrderType"}
        time_in_force: {$ref: "#/components/schemas/TimeInForce"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    Cancel:
      description: Also the body of a venue's cancel or replace
      type: object
      additionalProperties: false
      required: [account, id, order_id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day: {$ref: "#/components/schemas/OrderDay"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    Replace:
      description: The quantity includes what has filled
      type: object
      additionalProperties: false
      required: [account, id, order_id, quantity, price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day: {$ref: "#/components/schemas/OrderDay"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        price: {$ref: "#/components/schemas/Price"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    MassCancel:
      type: object
      additionalProperties: false
      required: [account, id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    Fill:
      description: Also the body of a bust. A cash account needs symbol and side unless the order is open
      type: object
      additionalProperties: false
      required: [account, id, order_id, quantity, price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day: {$ref: "#/components/schemas/OrderDay"}
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {$ref: "#/components/schemas/Side"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        price: {$ref: "#/components/schemas/Price"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    VenueReject:
      type: object
      additionalProperties: false
      required: [account, id, order_id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day: {$ref: "#/components/schemas/OrderDay"}
        reject_subject: {type: string, enum: [order, cancel, replace]}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    Deposit:
      description: Also the body of a withdrawal, a settlement and a balance's load
      type: object
      additionalProperties: false
      required: [account, id, amount]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        amount: {$ref: "#/components/schemas/Money"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    AccountOpening:
      type: object
      additionalProperties: false
      required: [account, id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        account_type: {$ref: "#/components/schemas/AccountType"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    AccountStatusChange:
      type: object
      additionalProperties: false
      required: [account, id, account_status]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        account_status: {$ref: "#/components/schemas/AccountStatus"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    PositionLoad:
      type: object
      additionalProperties: false
      required: [account, id, symbol, quantity]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {type: string, enum: [buy, sell_short], default: buy, description: Long or short}
        quantity: {$ref: "#/components/schemas/Quantity"}
        transact_time: {$ref: "#/components/schemas/TransactTime"}
        trader: {$ref: "#/components/schemas/Trader"}
        capacity: {$ref: "#/components/schemas/Capacity"}
    ReferencePrices:
      description: >-
        The answer is that of one update, and accepted only if all were. After any other, send the
        current prices instead of the same body, because each update makes its price fresh.
      type: object
      additionalProperties: false
      required: [prices]
      properties:
        prices: {type: object, minProperties: 1, additionalProperties: {$ref: "#/components/schemas/Price"}, example: {IBM: "190.50"}}
    Decision:
      type: object
      required: [outcome, reason, partition, sequence, duplicate, trading_day]
      properties:
        outcome: {type: string, enum: [accepted, rejected]}
        reason: {type: string, example: insufficient_funds, description: "A cancel or replace that awaits the venue is accepted as pending"}
        partition: {type: integer, format: int32}
        sequence: {type: integer, format: int64, description: The position in the partition's order}
        duplicate: {type: boolean, description: Whether an earlier attempt got this decision}
        trading_day: {type: integer, format: int32, description: "That of the request, or 0"}
    OrderState:
      description: >-
        The fields from symbol on are kept only while the order is open. The fill totals of a closed
        order are absent once they are no longer stored.
      type: object
      required: [status, reason, sequence, trading_day]
      properties:
        status: {type: string, enum: [open, partially_filled, pending_cancel, pending_replace, filled, cancelled, rejected, closed]}
        reason: {type: string, description: That of the order's decision}
        id: {type: string, description: "Only in a list with ids=true, unless the order has closed meanwhile"}
        sequence: {type: integer, format: int64}
        trading_day: {type: integer, format: int32, description: "That of the order, or 0"}
        filled_quantity: {$ref: "#/components/schemas/Quantity"}
        filled_value: {$ref: "#/components/schemas/Price"}
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {$ref: "#/components/schemas/Side"}
        order_type: {$ref: "#/components/schemas/OrderType"}
        time_in_force: {$ref: "#/components/schemas/TimeInForce"}
        price: {$ref: "#/components/schemas/Price"}
        open_quantity: {$ref: "#/components/schemas/Quantity"}
        pending_price: {$ref: "#/components/schemas/Price"}
        pending_open_quantity: {$ref: "#/components/schemas/Quantity"}
    OrderPage:
      description: >-
        A page may be empty although next_cursor is present, and may repeat an entry if the list has
        changed. The feed and the audit have each order's id under its sequence.
      type: object
      required: [orders]
      properties:
        orders: {type: array, items: {$ref: "#/components/schemas/OrderState"}}
        next_cursor: {type: string, description: Absent in the last page}
    PositionPage:
      type: object
      required: [positions]
      properties:
        positions: {type: array, items: {$ref: "#/components/schemas/Position"}}
        next_cursor: {type: string, description: As in an OrderPage}
    Position:
      type: object
      required: [symbol, side, quantity, claimed_quantity, collateral]
      properties:
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {type: string, enum: [buy, sell_short], description: Long or short}
        quantity: {$ref: "#/components/schemas/Quantity"}
        claimed_quantity: {$ref: "#/components/schemas/Quantity"}
        collateral: {$ref: "#/components/schemas/Money"}
    Instrument:
      type: object
      required: [listed, status, multiplier, shortable]
      properties:
        listed: {type: boolean}
        status: {type: string, enum: [active, restricted, halted]}
        multiplier: {type: integer, format: int32}
        shortable: {type: boolean}
        reference_price: {$ref: "#/components/schemas/Price"}
        price_time: {type: string, format: date-time}
        fresh: {type: boolean, description: Whether a market order can use the price}
    AccountState:
      type: object
      required: [account, balance, exposure, filled_exposure, open_orders, trading_day, account_type, account_status]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        balance: {$ref: "#/components/schemas/Money"}
        exposure: {$ref: "#/components/schemas/Money"}
        filled_exposure: {$ref: "#/components/schemas/Money"}
        open_orders: {type: integer, format: int64}
        trading_day: {type: integer, format: int32, description: The date for new requests}
        account_type: {$ref: "#/components/schemas/AccountType"}
        account_status: {$ref: "#/components/schemas/AccountStatus"}
    FollowedOrder:
      type: object
      required: [account, order_id, order_day, client, status, symbol, side, time_in_force, quantity, open_quantity, filled_quantity, average_price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day: {type: integer}
        replace_id: {type: string, description: The last replace that took effect}
        client: {type: string, description: Empty for an order that no FIX or HTTP client sent}
        status: {type: string, enum: [open, partially_filled, pending_cancel, pending_replace, filled, cancelled, expired, rejected]}
        reason: {type: string, description: "In a state, why the risk checks rejected the order. In a change, the decision of its cause"}
        symbol: {$ref: "#/components/schemas/Symbol"}
        side: {$ref: "#/components/schemas/Side"}
        time_in_force: {$ref: "#/components/schemas/TimeInForce"}
        quantity: {type: number}
        price: {type: string, description: Absent for a market order}
        open_quantity: {type: number}
        filled_quantity: {type: number}
        average_price: {type: string}
        pending_quantity: {type: number}
        pending_price: {type: string}
    OrderChange:
      allOf:
        - $ref: "#/components/schemas/FollowedOrder"
        - type: object
          required: [change, cause, reason, exec_id, partition, sequence, time]
          properties:
            change: {type: string, enum: [new, rejected, fill, bust, pending_cancel, pending_replace, cancelled, expired, replaced, cancel_rejected, replace_rejected, unmatched_trade]}
            cause: {type: string, description: "The type of the request or command, such as venue_cancel"}
            exec_id: {type: string, description: "The ExecID of FIX, which is equal on every gateway"}
            partition: {type: integer}
            sequence: {type: integer, format: int64}
            time: {type: string, format: date-time}
            cancel_id: {type: string, description: The cancel that is pending or ends with this change}
            pending_replace_id: {type: string, description: Likewise for a replace}
            trade_id: {type: string, description: The ID of the fill or the bust}
            last_quantity: {type: number}
            last_price: {type: string}
            last_symbol: {type: string, description: "Of an unmatched_trade, which has another symbol or direction than the order and leaves it unchanged"}
            last_side: {type: string, description: Likewise}
            busted_exec_id: {type: string, description: The fill that a bust reverses}
