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
      summary: Submit a limit order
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
    Account: {type: integer, format: int64, minimum: 1, example: 17}
    Id: {type: string, pattern: "^[ -~]{1,64}$", example: A-1}
    Money:
      description: A decimal number. In a request it is positive, and may also be a JSON number.
      type: string
      pattern: '^[0-9]+(\.[0-9]{1,4})?$'
      example: "412.50"
    TradingDay:
      description: >-
        A date as yyyymmdd. The cluster keeps the two latest that had requests. Without a date, or
        with 0, the id can never be used again.
      type: integer
      format: int32
      minimum: 0
      example: 20270110
    Order:
      type: object
      additionalProperties: false
      required: [account, id, symbol, side, quantity, price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        symbol: {type: string, pattern: "^[ -~]{1,24}$", example: BRK.B}
        side: {type: string, enum: [buy, sell]}
        quantity: {type: integer, format: int64, minimum: 1}
        price: {$ref: "#/components/schemas/Money"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
    Cancel:
      type: object
      additionalProperties: false
      required: [account, id, order_id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        order_id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
    MassCancel:
      type: object
      additionalProperties: false
      required: [account, id]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
    Fill:
      type: object
      additionalProperties: false
      required: [account, id, order_id, quantity, price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        order_id: {$ref: "#/components/schemas/Id"}
        order_day:
          description: >-
            The trading_day with which the order was sent. Without it, a fill of a dated order gets
            order_day_required.
          allOf: [{$ref: "#/components/schemas/TradingDay"}]
        quantity: {type: integer, format: int64, minimum: 1}
        price: {$ref: "#/components/schemas/Money"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
    Deposit:
      description: Also the body of a withdrawal and of a settlement
      type: object
      additionalProperties: false
      required: [account, id, amount]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Money"}
        trading_day: {$ref: "#/components/schemas/TradingDay"}
    Decision:
      type: object
      required: [outcome, reason, partition, sequence, duplicate, trading_day]
      properties:
        outcome: {type: string, enum: [accepted, rejected]}
        reason: {type: string, example: insufficient_funds}
        partition: {type: integer, format: int32}
        sequence: {type: integer, format: int64, description: The position in the partition's order}
        duplicate: {type: boolean, description: Whether an earlier attempt got this decision}
        trading_day: {type: integer, format: int32, description: "That of the request, or 0"}
    OrderState:
      description: >-
        Symbol, side, price and open_quantity are kept only while the order is open. The fill totals
        of a closed order are absent once they are no longer stored.
      type: object
      required: [status, reason, sequence, trading_day]
      properties:
        status: {type: string, enum: [open, partially_filled, filled, cancelled, rejected, closed]}
        reason: {type: string, description: That of the order's decision}
        sequence: {type: integer, format: int64}
        trading_day: {type: integer, format: int32, description: "That of the order, or 0"}
        filled_quantity: {type: integer, format: int64}
        filled_value: {$ref: "#/components/schemas/Money"}
        symbol: {type: string}
        side: {type: string, enum: [buy, sell]}
        price: {$ref: "#/components/schemas/Money"}
        open_quantity: {type: integer, format: int64}
    AccountState:
      type: object
      required: [account, balance, exposure, filled_exposure, open_orders, trading_day]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        balance: {$ref: "#/components/schemas/Money"}
        exposure: {$ref: "#/components/schemas/Money"}
        filled_exposure: {$ref: "#/components/schemas/Money"}
        open_orders: {type: integer, format: int64}
        trading_day: {type: integer, format: int32, description: The date for new requests}
