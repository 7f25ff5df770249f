openapi: 3.0.3
info:
  title: viewsync member gateway
  version: "1"
  description: |
    One member's access to the cluster. A payment executes at most once per ID, so the answer to any
    failure or timeout is to send the same payment again. An outcome is reported only after f+1
    replicas agree on it. Unknown or repeated JSON names and unknown query parameters are refused.
servers:
  - url: http://127.0.0.1:7103
    description: Member 0 of a cluster with the default ports. Other hosts require https.
security:
  - token: []
paths:
  /v1/payments:
    post:
      operationId: submitPayment
      summary: Submit one payment and wait until it is saved
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payment"}
      responses:
        "200":
          description: The payment is saved, now or by an earlier call. It settled or was rejected.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "409":
          description: The ID belongs to a payment with other content. The reason is duplicate_id.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payment-batches:
    post:
      operationId: submitBatch
      summary: Submit payments that execute in order, and wait until all are saved
      description: |
        The batch is validated as a whole, and each payment then has its own outcome. Other payments
        may execute between those of a batch.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [payments]
              properties:
                payments:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/Payment"}
      responses:
        "200":
          description: One outcome for each payment, in the same order.
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    items: {$ref: "#/components/schemas/Outcome"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}:
    get:
      operationId: getPayment
      summary: Look up one of the member's payments
      description: The code not_found means that the payment has not executed and is not pending.
      parameters:
        - $ref: "#/components/parameters/paymentID"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The payment is saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderedPayment"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}/receipt:
    get:
      operationId: getReceipt
      summary: Get a proof of a payment's position and outcome
      parameters:
        - $ref: "#/components/parameters/paymentID"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A document for `viewsync receipt verify`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    post:
      operationId: openAccount
      summary: Open an account with a zero balance
      description: It fails with account_exists if another member owns the ID, or with account_limit.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account]
              properties:
                account: {$ref: "#/components/schemas/AccountID"}
      responses:
        "201":
          description: The account was opened.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "200":
          description: The member already owns the account.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Read the balance of one of the member's accounts
      description: |
        The read is ordered like a payment, so it reflects every payment that was saved before the
        call. It fails with unknown_account or not_authorized.
      parameters:
        - name: account
          in: path
          required: true
          schema: {$ref: "#/components/schemas/AccountID"}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The balance.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stream:
    get:
      operationId: streamPayments
      summary: Stream the ordered payments of all members, without gaps
      description: |
        To resume after a payment event, pass its sequence and its index plus one. To resume after a
        progress or end event, pass its next_sequence. A response without an end event is incomplete.
      parameters:
        - name: from_sequence
          in: query
          schema: {type: integer, format: int64, minimum: 0, default: 1}
        - name: from_index
          in: query
          description: Skips the payments of block from_sequence that have a lower index.
          schema: {type: integer, format: int64, minimum: 0, maximum: 4294967295, default: 0}
        - name: incoming
          in: query
          description: Selects the settled payments whose creditor this member owns.
          schema: {type: boolean, default: false}
        - name: follow
          in: query
          description: Waits for new payments, instead of ending after those saved before the call.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One JSON event on each line.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/StreamEvent"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Wait until the gateway has reconciled its outbox with the cluster
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "204":
          description: The gateway has a session and a complete outbox.
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenAPIDocument
      summary: Get this document
      responses:
        "200":
          description: This document.
          content:
            application/yaml:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The content of gateway.token in the member's directory.
  parameters:
    timeout:
      name: timeout_ms
      in: query
      description: How long the gateway waits for the cluster.
      schema: {type: integer, minimum: 1, maximum: 60000, default: 10000}
    paymentID:
      name: id
      in: path
      required: true
      schema: {$ref: "#/components/schemas/PaymentID"}
  responses:
    Pending:
      description: The gateway has accepted the payment and is waiting for the cluster.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcome"}
    OutcomeUnknown:
      description: The outcome is unknown; retry with the same ID.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Error:
      description: The request failed. Retry after 429 and 503.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    PaymentID:
      description: Chosen by the member, and unique among its payments for ever. No control characters.
      type: string
      minLength: 1
      maxLength: 36
    AccountID:
      description: At most 34 bytes of UTF-8, compared exactly. No control characters.
      type: string
      minLength: 1
      maxLength: 34
    Amount:
      description: An exact decimal in major units. It is a string, never a JSON number.
      type: string
      pattern: '^-?([0-9]+\.?[0-9]*|\.[0-9]+)$'
      example: "12.50"
    Reason:
      description: Why the payment was rejected.
      type: string
      enum: [invalid_amount, unknown_account, not_authorized, insufficient_funds, duplicate_id]
    CreditorMember:
      description: The owner of the creditor of a settled payment.
      type: integer
    Sequence:
      description: The number of a block, from 1.
      type: integer
      format: int64
    Index:
      description: The number of instructions, of any kind, that the block executed before this one.
      type: integer
      format: int64
    Payment:
      type: object
      additionalProperties: false
      required: [id, debtor, creditor, amount]
      properties:
        id: {$ref: "#/components/schemas/PaymentID"}
        debtor: {$ref: "#/components/schemas/AccountID"}
        creditor: {$ref: "#/components/schemas/AccountID"}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string, description: "If present, it must be the cluster's.", example: EUR}
        reference: {type: string, maxLength: 140}
    Outcome:
      description: A pending payment and a duplicate ID have no sequence and index.
      type: object
      required: [id, status]
      properties:
        id: {$ref: "#/components/schemas/PaymentID"}
        status: {type: string, enum: [settled, rejected, pending]}
        reason: {$ref: "#/components/schemas/Reason"}
        creditor_member: {$ref: "#/components/schemas/CreditorMember"}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
    OrderedPayment:
      type: object
      required: [sequence, index, member, id, debtor, creditor, amount, currency, reference, status]
      properties:
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        member: {type: integer, description: The member that submitted the payment.}
        id: {$ref: "#/components/schemas/PaymentID"}
        debtor: {$ref: "#/components/schemas/AccountID"}
        creditor: {$ref: "#/components/schemas/AccountID"}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string}
        reference: {type: string}
        status: {type: string, enum: [settled, rejected]}
        reason: {$ref: "#/components/schemas/Reason"}
        creditor_member: {$ref: "#/components/schemas/CreditorMember"}
    Receipt:
      type: object
      required: [version, cluster, payment, signatures]
      properties:
        version: {type: integer, enum: [1]}
        cluster: {type: string, description: The fingerprint in cluster.toml.}
        payment: {$ref: "#/components/schemas/OrderedPayment"}
        signatures:
          description: Ed25519 signatures of f+1 replicas, by ascending replica.
          type: array
          items:
            type: object
            required: [replica, signature]
            properties:
              replica: {type: integer}
              signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Account:
      type: object
      required: [account, balance, currency, sequence, index]
      properties:
        account: {$ref: "#/components/schemas/AccountID"}
        balance: {$ref: "#/components/schemas/Amount"}
        currency: {type: string}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
    StreamEvent:
      oneOf:
        - allOf:
            - type: object
              required: [type]
              properties:
                type: {type: string, enum: [payment]}
            - $ref: "#/components/schemas/OrderedPayment"
        - type: object
          description: Every block before next_sequence has been delivered.
          required: [type, next_sequence]
          properties:
            type: {type: string, enum: [progress, end]}
            next_sequence: {$ref: "#/components/schemas/Sequence"}
        - type: object
          description: The stream cannot continue. The connection closes next.
          required: [type, message]
          properties:
            type: {type: string, enum: [error]}
            message: {type: string}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            - invalid_request
            - unauthorized
            - not_authorized
            - not_found
            - unknown_account
            - unknown_route
            - account_exists
            - account_limit
            - too_large
            - rate_limited
            - overloaded
            - unavailable
            - outcome_unknown
        message: {type: string}
