openapi: 3.0.3
info:
  title: orderpipe gateway
  version: "1"
  description: >-
    Each order, cancel and deposit gets one durable decision. Its identity is trading day, account
    and id. After status 503 or 504, or a lost connection, send the same body again through any
    gateway.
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
      parameters:
        - $ref: "#/components/parameters/Account"
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - name: trading_day
          in: query
          description: By default the current day, and then the previous one
          schema: {type: integer, format: int32, minimum: 1}
      responses: *decisionResponses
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
    Undecided:
      description: >-
        No decision. 503: this attempt was refused. 504: the outcome is unknown. 410: it is unknown,
        and the trading day's decisions are no longer kept.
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
        Nothing was executed. 400: invalid field. 401: wrong credentials. 403: not permitted.
        404: not found. 405: wrong method. 413: body over 8,192 bytes. 415: wrong Content-Type.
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
        A request without it is a retry if the current or the previous day has the same account, id
        and values, and is otherwise dated on the current day.
      type: integer
      format: int32
      minimum: 1
    Order:
      type: object
      additionalProperties: false
      required: [account, id, symbol, side, quantity, price]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        id: {$ref: "#/components/schemas/Id"}
        symbol: {type: string, pattern: "^[A-Z0-9.]{1,8}$", example: BRK.B}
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
    Deposit:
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
        trading_day: {type: integer, format: int32}
    AccountState:
      type: object
      required: [account, balance, exposure, open_orders, trading_day]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        balance: {$ref: "#/components/schemas/Money"}
        exposure: {$ref: "#/components/schemas/Money"}
        open_orders: {type: integer, format: int64}
        trading_day: {type: integer, format: int32}
