openapi: 3.1.0
info:
  title: Keelbox
  version: "1"
  description: >
    The operator's commands for one fleet. An operation succeeds only once its change is anchored.
    After a 503 or a lost reply the change may have taken effect, so send the request again, unless the operation says otherwise.
    A later release may add fields to a reply.
  license: {name: Apache 2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /health:
    get:
      operationId: health
      summary: Say that this process is running, without asking the fleet
      security: []
      responses:
        "200": {description: It is running, content: {text/plain: {schema: {type: string}}}}
  /openapi.yaml:
    get:
      operationId: getDocument
      summary: Give this document
      security: []
      responses:
        "200": {description: The document, content: {application/yaml: {schema: {type: string}}}}
  /v1/status:
    get:
      operationId: getStatus
      summary: Show the ledger, the hosts and every tenant's state
      description: It answers even if the ledger or some hosts do not.
      x-role: viewer
      responses:
        "200":
          description: What is known
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage:
    get:
      operationId: getUsage
      summary: Show every tenant's stored bytes, requests and traffic
      description: Requests and traffic are totals since the tenant was created.
      x-role: viewer
      parameters:
        - name: tenant
          in: query
          description: Only those that have had this name
          schema: {$ref: "#/components/schemas/Name"}
      responses:
        "200":
          description: The totals
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants:
    get:
      operationId: listTenants
      summary: List the tenants
      x-role: viewer
      parameters:
        - name: host
          in: query
          description: Only those that this host owns
          schema: {$ref: "#/components/schemas/Name"}
        - name: after
          in: query
          description: Only those whose names come after this one, by their bytes. No tenant need have it
          schema: {$ref: "#/components/schemas/Name"}
        - name: limit
          in: query
          description: At most this many. By default, all
          schema: {type: integer, minimum: 1}
      responses:
        "200":
          description: In the order of their names
          headers:
            Link: {description: 'The next page, as `<PATH>; rel="next"`, if there is one', schema: {type: string}}
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createTenant
      summary: Create a tenant
      x-role: provisioner
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {$ref: "#/components/schemas/Name"}
                quota_bytes: {$ref: "#/components/schemas/Count", description: By default 16 GiB}
                host: {$ref: "#/components/schemas/Name", description: By default a lightly loaded one}
                requests_per_second: {$ref: "#/components/schemas/Limit"}
                traffic_bytes_per_second: {$ref: "#/components/schemas/Limit"}
                connections: {$ref: "#/components/schemas/Limit"}
      responses:
        "201": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    get:
      operationId: getTenant
      summary: Show a tenant's state, and what each copy holds
      x-role: viewer
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The tenant
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantInDetail"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant, and its data from every host
      description: If another tenant has had the name, or the fleet has replaced a lost one, a deletion without `id` gets 409, since it may be a repeat.
      x-role: operator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: []
              additionalProperties: false
              properties:
                skip_archive: {type: boolean, description: Do not wait until every archive has stored its last writes}
                id: {$ref: "#/components/schemas/MeantId"}
      responses:
        "200":
          description: It is deleted, now or earlier
          content:
            application/json:
              schema:
                type: object
                required: [silent_hosts]
                properties:
                  silent_hosts:
                    description: These remove their copies when they are back
                    $ref: "#/components/schemas/Names"
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/clone:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: cloneTenant
      summary: Make a new tenant that starts as a copy of this one
      x-role: operator
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/NewTenant"}
      responses:
        "201": {$ref: "#/components/responses/Created"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/points:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    get:
      operationId: listPoints
      summary: List the points in the archive from which a tenant can be recovered, even a deleted one
      description: A process that has no `--archive` answers 409.
      x-role: viewer
      parameters:
        - name: id
          in: query
          description: Which tenant, if several have had the name. By default, the last
          schema: {$ref: "#/components/schemas/Id"}
      responses:
        "200":
          description: Oldest first. A new tenant has none yet
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Point"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/recover:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: recoverTenant
      summary: Make a new tenant from one of this one's points, and leave this one as it is
      description: The reply comes once the new tenant is served. A process that has no `--archive` answers 409.
      x-role: operator
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name:
                  description: The new tenant's, which must be free
                  $ref: "#/components/schemas/Name"
                at:
                  description: 'A point''s `time`. Any other time with a zone, or such as "10min ago", means the last point before it. By default, the newest'
                  type: string
                id:
                  description: Which tenant, if several have had the name. By default, the last
                  $ref: "#/components/schemas/Id"
                quota_bytes:
                  description: By default the one that it had then
                  $ref: "#/components/schemas/Count"
                host:
                  description: By default a lightly loaded one
                  $ref: "#/components/schemas/Name"
      responses:
        "201":
          description: The tenant is served. A repeat gets this too
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Created"
                  - type: object
                    required: [time, warnings]
                    properties:
                      time: {type: [string, "null"], format: date-time, description: The point's. Null for a repeat}
                      warnings: {type: array, items: {type: string}, description: "For the operator, such as that the archive is an old copy"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/rotate-secret:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: rotateSecret
      summary: Give a tenant a new secret, and close the connections of the old one
      x-role: operator
      requestBody: {$ref: "#/components/requestBodies/Which"}
      responses:
        "200":
          description: The new secret
          content:
            application/json:
              schema:
                type: object
                required: [name, secret, host]
                properties:
                  name: {$ref: "#/components/schemas/Name"}
                  secret: {type: string}
                  host: {$ref: "#/components/schemas/Name"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/limits:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    patch:
      operationId: setLimits
      summary: Change a tenant's limits on requests, traffic and connections
      description: A limit that is left out stays as it is, and one that is null is lifted.
      x-role: provisioner
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: []
              additionalProperties: false
              properties:
                requests_per_second: {$ref: "#/components/schemas/Limit"}
                traffic_bytes_per_second: {$ref: "#/components/schemas/Limit"}
                connections: {$ref: "#/components/schemas/Limit"}
                id: {$ref: "#/components/schemas/MeantId"}
      responses:
        "200":
          description: All its limits, once the change is anchored
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/quota:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    put:
      operationId: setQuota
      summary: Change a tenant's quota
      x-role: provisioner
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [quota_bytes]
              additionalProperties: false
              properties:
                quota_bytes: {$ref: "#/components/schemas/Count"}
                id: {$ref: "#/components/schemas/MeantId"}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/suspend:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: suspendTenant
      summary: End a tenant's connections and programs, and keep its data and secrets
      x-role: provisioner
      requestBody: {$ref: "#/components/requestBodies/Which"}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/resume:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: resumeTenant
      summary: Let a suspended tenant's clients in again
      x-role: provisioner
      requestBody: {$ref: "#/components/requestBodies/Which"}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/credentials:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    get:
      operationId: listCredentials
      summary: List a tenant's further credentials, without their secrets
      x-role: viewer
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: Oldest first
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Credential"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addCredential
      summary: Give a tenant one more secret
      description: If the reply is lost, send it again. If that gets 409, revoke the label and add it anew.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [label]
              additionalProperties: false
              properties:
                label: {$ref: "#/components/schemas/Name"}
                read_only: {type: boolean}
                id: {$ref: "#/components/schemas/MeantId"}
      responses:
        "201":
          description: The secret, which is shown only once, and the name to log in with
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Credential"
                  - type: object
                    required: [name, secret]
                    properties:
                      name: {$ref: "#/components/schemas/Name"}
                      secret: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/credentials/{label}:
    parameters: [{$ref: "#/components/parameters/Tenant"}, {$ref: "#/components/parameters/Label"}]
    delete:
      operationId: revokeCredential
      summary: End one credential, with its connections and programs
      x-role: operator
      requestBody: {$ref: "#/components/requestBodies/Which"}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/move:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    post:
      operationId: moveTenant
      summary: Move a tenant to another host, while it is served
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [host]
              additionalProperties: false
              properties:
                host: {$ref: "#/components/schemas/Name"}
                id: {$ref: "#/components/schemas/MeantId"}
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/audit:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    get:
      operationId: auditTenant
      summary: Verify a tenant's chain, and whether it still holds a receipt
      x-role: viewer
      parameters:
        - name: receipt
          in: query
          description: A reply of KEELBOX.RECEIPT
          schema: {type: string}
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The findings. The chain is sound if `lost` is empty
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admins:
    get:
      operationId: listAdmins
      summary: List every administrator that there has been
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/Admins"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: issueAdmin
      summary: Issue a token for a viewer or a provisioner
      description: No label is given out twice. If the reply is lost, send it again. If that gets 409, revoke the label and take another.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [label, role]
              additionalProperties: false
              properties:
                label: {$ref: "#/components/schemas/Name"}
                role: {type: string, enum: [viewer, provisioner]}
      responses:
        "201":
          description: The token, which is shown only once
          content:
            application/json:
              schema:
                type: object
                required: [label, role, token]
                properties:
                  label: {$ref: "#/components/schemas/Name"}
                  role: {type: string, enum: [viewer, provisioner]}
                  token: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/admins/{label}/revoke:
    parameters: [{$ref: "#/components/parameters/Label"}]
    post:
      operationId: revokeAdmin
      summary: End an administrator's token and file for good
      x-role: operator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: []
              additionalProperties: false
              properties:
                with_issued: {type: boolean, description: "Also revoke all that it has issued, and that those have issued. If there are any but the caller's own, the request is refused without this field"}
      responses:
        "200": {$ref: "#/components/responses/Admins"}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/drain:
    parameters: [{$ref: "#/components/parameters/Host"}]
    post:
      operationId: drainHost
      summary: Move every tenant and copy off a host
      description: The reply comes when that is done. The drain carries on if the caller hangs up.
      x-role: operator
      responses:
        "200":
          description: The host owns no tenant
          content:
            application/json:
              schema:
                type: object
                required: [copies_left]
                properties:
                  copies_left:
                    description: It still mirrors this many tenants, since no other host is running for them
                    $ref: "#/components/schemas/Count"
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/resume:
    parameters: [{$ref: "#/components/parameters/Host"}]
    post:
      operationId: resumeHost
      summary: Let a drained host take tenants again
      x-role: operator
      responses:
        "204": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/can-stop:
    parameters:
      - {name: node, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    get:
      operationId: canStop
      summary: Say whether a host or a replica can be stopped now
      x-role: viewer
      responses:
        "200":
          description: The answer. It holds no lock, so stop one node at a time
          content:
            application/json:
              schema:
                type: object
                required: [name, can_stop, reason]
                properties:
                  name: {$ref: "#/components/schemas/Name"}
                  can_stop: {type: boolean}
                  reason: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Turn the new release's messages and formats on, once every node and this process run it
      x-role: operator
      responses:
        "200":
          description: The fleet's level. No node can go back now
          content:
            application/json:
              schema:
                type: object
                required: [level]
                properties:
                  level: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >
        What `keelbox --config FILE api token` prints. Each operation's `x-role` is the least role that may call it,
        of viewer, provisioner and operator.
  parameters:
    Tenant: {name: tenant, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Host: {name: host, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Label: {name: label, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Id: {name: id, in: query, schema: {$ref: "#/components/schemas/MeantId"}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        A repeat by the same administrator, with the same key and fields, gets the same tenant, and for 24 hours its
        secret too. So draw each key at random, as a UUID is drawn.
      schema: {type: string, pattern: "^[ -~]{1,255}$"}
  requestBodies:
    NewTenant:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [name]
            additionalProperties: false
            properties:
              name: {$ref: "#/components/schemas/Name"}
              quota_bytes:
                description: By default its source's, whose limits it also has
                $ref: "#/components/schemas/Count"
              host:
                description: By default a lightly loaded one
                $ref: "#/components/schemas/Name"
              id: {$ref: "#/components/schemas/MeantId"}
    Which:
      content:
        application/json:
          schema:
            type: object
            required: []
            additionalProperties: false
            properties:
              id: {$ref: "#/components/schemas/MeantId"}
  responses:
    Done: {description: The change is anchored}
    Created:
      description: The tenant is served. A repeat gets this too
      content: {application/json: {schema: {$ref: "#/components/schemas/Created"}}}
    Admins:
      description: All the administrators
      content:
        application/json:
          schema:
            type: array
            items:
              type: object
              required: [label, role, issued_by, revoked]
              properties:
                label: {$ref: "#/components/schemas/Name"}
                role: {type: string, enum: [viewer, provisioner, operator]}
                issued_by: {type: [string, "null"], description: Null if it was issued with authority.toml}
                revoked: {type: boolean}
    Error:
      description: A failure
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    type: string
                    enum: [usage, forbidden, no_such_tenant, no_such_host, no_such_point, no_such_credential, already_exists, refused, unavailable, damaged, failed]
                  message: {type: string, description: For people. Its wording may change}
                  field:
                    description: The field, parameter or header that is at fault, or else `body`, `path` or `method`
                    type: string
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Names: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Count: {type: integer, format: int64, minimum: 0}
    CountIfKnown: {type: [integer, "null"], format: int64, minimum: 0}
    Id: {type: string, pattern: "^[0-9a-f]{32}$", description: A name that is used again gets another id}
    MeantId: {$ref: "#/components/schemas/Id", description: "That of the tenant in the path, so that no other which has its name is taken for it"}
    Objects: {type: array, items: {type: object}}
    Limit: {type: [integer, "null"], format: int64, minimum: 1, description: Null is no limit}
    Limits:
      type: object
      required: [requests_per_second, traffic_bytes_per_second, connections]
      properties:
        requests_per_second: {$ref: "#/components/schemas/Limit"}
        traffic_bytes_per_second: {$ref: "#/components/schemas/Limit"}
        connections: {$ref: "#/components/schemas/Limit"}
    Created:
      type: object
      required: [name, secret, host]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        secret:
          description: Null for a repeat, if the tenant is over 24 hours old or its secret has been rotated
          type: [string, "null"]
        host: {$ref: "#/components/schemas/Name"}
    Point:
      type: object
      required: [time, until, id, version, bytes]
      properties:
        time: {type: string, format: date-time, description: It has every write that was acknowledged before this}
        until: {type: string, format: date-time, description: It has none that was sent after this}
        id: {$ref: "#/components/schemas/Id"}
        version: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count", description: What a recovery reads}
    Tenant:
      type: object
      required: [name, host, state, generation, anchor, copies, wanted_copies, reason]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        host: {$ref: "#/components/schemas/Name"}
        state: {type: string, enum: [serving, suspended, booting, healing, refused, fenced, unreachable]}
        generation: {$ref: "#/components/schemas/Count"}
        anchor: {$ref: "#/components/schemas/Count", description: The chain's newest slot}
        copies: {$ref: "#/components/schemas/Count", description: Those that are whole and current}
        wanted_copies: {$ref: "#/components/schemas/Count"}
        limits: {$ref: "#/components/schemas/Limits", description: Only if it has any}
        reason: {type: string, description: Empty when all is well}
        readers:
          description: The hosts whose bundles open its newest key. Null if any may, or the ledger has not said
          type: [array, "null"]
          items: {$ref: "#/components/schemas/Name"}
    TenantInDetail:
      allOf:
        - $ref: "#/components/schemas/Tenant"
        - type: object
          required: [id, public_key, version, quota_bytes, used_bytes, disk_bytes, holders, advice]
          properties:
            id: {$ref: "#/components/schemas/Id"}
            public_key: {type: string}
            version: {$ref: "#/components/schemas/Count"}
            quota_bytes: {$ref: "#/components/schemas/Count"}
            used_bytes: {$ref: "#/components/schemas/CountIfKnown"}
            disk_bytes: {$ref: "#/components/schemas/CountIfKnown"}
            holders: {type: array, items: {$ref: "#/components/schemas/Holder"}}
            advice: {type: string, description: "What to do next, or empty"}
    Credential:
      type: object
      required: [label, read_only]
      properties:
        label: {$ref: "#/components/schemas/Name"}
        read_only: {type: boolean}
    Holder:
      type: object
      required: [host, role, state, expected_version, found_version, detail]
      properties:
        host: {$ref: "#/components/schemas/Name"}
        role: {type: string, enum: [owner, mirror, former]}
        state: {type: string, enum: [whole, behind, rewound, damaged, missing, unreadable, unreachable]}
        expected_version: {$ref: "#/components/schemas/Count"}
        found_version: {$ref: "#/components/schemas/CountIfKnown"}
        detail: {type: string}
    Host:
      type: object
      required: [name, reachable, draining, revoked, listed, version, has_old_bundle, conditions, tenants, archive_lag_seconds]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        reachable: {type: boolean}
        draining: {type: boolean}
        revoked: {type: boolean}
        listed: {type: boolean, description: Whether the fleet file has it}
        version: {type: [string, "null"]}
        has_old_bundle: {type: boolean}
        conditions: {type: array, items: {type: string}, description: Lasting trouble that it reports}
        tenants: {$ref: "#/components/schemas/Count"}
        archive_lag_seconds: {$ref: "#/components/schemas/CountIfKnown"}
    Status:
      type: object
      required: [complete, tenants, hosts, revoked_hosts, ledger, cells, cells_forming, archives, archive_unread_seconds, leftovers, refusals, level, nodes, unheard_hosts]
      properties:
        complete: {type: boolean, description: "False if a ledger group did not answer, so that tenants may be missing"}
        tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
        hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
        ledger: {$ref: "#/components/schemas/Objects", description: Each group's leader and replicas}
        cells: {$ref: "#/components/schemas/Objects", description: The hosts that mirror one another}
        cells_forming: {type: boolean}
        revoked_hosts: {type: array, items: {type: string}}
        unheard_hosts: {type: array, items: {type: string}, description: The hosts that a ledger which may have lost records waits for}
        archives: {$ref: "#/components/schemas/Objects", description: "Each registered archive's id and URL, and whether it is behind"}
        archive_unread_seconds: {type: [integer, "null"], description: "Since an archiver last read some archive, if it has missed three rounds. The hosts' lags then hold only if the archive has lost nothing since"}
        leftovers: {$ref: "#/components/schemas/Objects", description: What hosts keep until nobody can need it}
        refusals: {type: object, description: "The nodes that refuse the caller, each with its cause"}
        level: {$ref: "#/components/schemas/CountIfKnown"}
        nodes: {$ref: "#/components/schemas/Objects", description: Each node's release}
    Usage:
      type: object
      required: [missing_hosts, tenants]
      properties:
        missing_hosts:
          description: These did not answer, so their newest counts are left out
          $ref: "#/components/schemas/Names"
        tenants:
          description: One for each id, deleted ones too. A name that has been used again has several, oldest first
          type: array
          items:
            type: object
            required: [name, id, deleted, quota_bytes, stored_bytes, requests, received_bytes, sent_bytes]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              id: {$ref: "#/components/schemas/Id"}
              deleted: {type: boolean}
              quota_bytes: {$ref: "#/components/schemas/Count"}
              stored_bytes: {$ref: "#/components/schemas/CountIfKnown"}
              requests: {$ref: "#/components/schemas/Count"}
              received_bytes: {$ref: "#/components/schemas/Count"}
              sent_bytes: {$ref: "#/components/schemas/Count"}
    Audit:
      type: object
      required: [name, id, public_key, deleted, generation, anchor, fences, anchors, lost, receipt]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/Id"}
        public_key: {type: string}
        deleted: {type: boolean}
        generation: {$ref: "#/components/schemas/Count"}
        anchor: {$ref: "#/components/schemas/Count", description: The chain's newest slot}
        fences: {$ref: "#/components/schemas/Count", description: How many were verified}
        anchors: {$ref: "#/components/schemas/Count", description: How many were verified}
        lost:
          description: The slots of witnessed anchors that the chain lacks
          type: array
          items: {$ref: "#/components/schemas/Count"}
        changes:
          description: What administrators have ordered. Each has its `slot`, its kind as `change`, and the label as `by`
          $ref: "#/components/schemas/Objects"
        unknown_changes:
          description: The slots of reinstatements that brought back only the last orders that the ledger had lost
          type: array
          items: {$ref: "#/components/schemas/Count"}
        expired: {$ref: "#/components/schemas/Objects", description: Runs of slots that are too old to check}
        skipped: {$ref: "#/components/schemas/Objects", description: Runs of slots that were in no trail}
        unread_trails: {type: array, items: {type: string}}
        restores: {type: array, items: {$ref: "#/components/schemas/Count"}}
        reinstatements: {$ref: "#/components/schemas/Objects"}
        forcings: {$ref: "#/components/schemas/Objects"}
        receipt: {type: [object, "null"], description: "How the receipt stands, if one was given"}
