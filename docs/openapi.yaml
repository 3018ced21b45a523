openapi: 3.1.0
info:
  title: Harrow
  version: "1"
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: >-
    Any node answers any request. Replies may gain keys. Times are Unix seconds, and sizes are bytes.
    http-api.md says who may do what, and when to repeat a request.
servers:
  - url: "{scheme}://{address}"
    variables:
      scheme: {default: https, enum: [https, http], description: Plain HTTP only with --allow-http.}
      address: {default: "127.0.0.1:7411"}
security:
  - token: []

paths:
  /v1/jobs:
    post:
      operationId: submitJob
      summary: Submits a network, and answers once it is planned and on three disks.
      parameters:
        - name: Idempotency-Key
          in: header
          description: One owner's submissions with one key make one job, whichever nodes they reach. If the key's job has another network, name, accuracy or choice of `environments` or `whole_tensors`, the answer is 400. So it is if only this network is `doubles_only`.
          schema: {type: string, maxLength: 200}
        - name: Harrow-Call
          in: header
          description: A random text, the same in all attempts to send one submission and never used again. It needs an Idempotency-Key. An attempt that arrives after its job has been deleted then gets 404, and creates nothing.
          schema: {type: string}
        - name: Harrow-Part
          in: header
          description: With `true`, the job is listed as a `part`.
          schema: {enum: ["true", "false"]}
        - name: Harrow-SHA256
          in: header
          description: The digest of the whole body.
          schema: {$ref: "#/components/schemas/Sha256"}
      requestBody:
        required: true
        description: The .npz file (formats/network.md), optionally after one line of JSON, the schema Options.
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Damaged"}
        "423": {$ref: "#/components/responses/NoRoomYet"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: listJobs
      summary: The jobs that the token may see, oldest first.
      parameters:
        - {name: owner, in: query, schema: {type: string}}
        - {name: name, in: query, schema: {type: string}}
        - {name: state, in: query, schema: {$ref: "#/components/schemas/State"}}
        - {name: mine, in: query, schema: {type: boolean}, description: Only those of the token's own owner.}
        - {name: since, in: query, schema: {type: number}, description: "Only those that are unfinished, or were accepted since then."}
        - {name: brief, in: query, schema: {type: boolean}, description: Leaves gangs and duplicates empty.}
        - {name: paged, in: query, schema: {type: boolean}, description: "Answers within about a second, with `next` if more jobs may follow. A page may be empty."}
        - {name: after, in: query, schema: {type: string}, description: "Only those that follow this id, such as a page's `next`."}
      responses:
        "200":
          description: The jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  next: {type: string}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getJob
      summary: The job.
      parameters:
        - name: wait
          in: query
          description: Answers as soon as the job has ended, or after this many seconds; 60 at most. A node that needs the room for another user answers sooner.
          schema: {type: number, minimum: 0}
        - name: fetched
          in: query
          description: Says that the caller has saved the result, so that `harrow down` may remove it. A download alone does not count, since it may have broken off.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteJob
      summary: Cancels the job, and forgets it, its result and its idempotency key.
      responses:
        "200":
          description: It is gone.
          content:
            application/json:
              schema: {type: object}
        "401": {$ref: "#/components/responses/Unknown"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/jobs/{id}/result:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getResult
      summary: The mantissa of a job that is done.
      responses:
        "200":
          description: Row-major and little-endian, of the type result.dtype, and then any result.low_parts. Check them against the job's result.sha256.
          content:
            application/octet-stream: {}
        "401": {$ref: "#/components/responses/Unknown"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NoResult"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/Id"}]
    post:
      operationId: cancelJob
      summary: Cancels the job. One that has ended stays as it is.
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "401": {$ref: "#/components/responses/Unknown"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: Every node that the cluster knows of, alive or not.
      responses:
        "200":
          description: The nodes.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, cluster, files]
                properties:
                  cluster:
                    type: string
                    description: Its name. A client that goes on to these nodes should send it in the header Harrow-Cluster. A host that has since joined another cluster then answers 503.
                  nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
                  files:
                    type: object
                    description: How many stored files need repair, as last counted.
                    required: [under_copied, lost, misplaced]
                    properties:
                      under_copied: {type: integer, description: With one or two good copies on live nodes.}
                      lost: {type: integer, description: With none. A node that comes back may bring one.}
                      misplaced: {type: integer, description: With three that could be further apart.}
        "401": {$ref: "#/components/responses/Unknown"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes/{id}/drain:
    parameters: [{$ref: "#/components/parameters/Id"}]
    post:
      operationId: startDrain
      summary: Begins to free a node of its duties (node.md). For administrators.
      parameters: [{$ref: "#/components/parameters/Call"}]
      responses: &drain
        "200":
          description: The drain, afterwards.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Drain"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: getDrain
      summary: What the node still has to give up. For administrators.
      responses: *drain
    delete:
      operationId: undoDrain
      summary: Puts the node back in service. For administrators.
      parameters: [{$ref: "#/components/parameters/Call"}]
      responses: *drain

  /v1/backup:
    post:
      operationId: backUp
      summary: Writes a backup (backup.md), and answers when it is whole. For administrators.
      parameters:
        - {name: save_seconds, in: query, schema: {type: number, default: 120}, description: The most time for running jobs to save.}
        - {name: close, in: query, schema: {type: boolean, default: false}, description: "Closes the cluster, so that every change which the backup would lack gets 503."}
        - &folder {name: folder, in: query, required: true, schema: {type: string}, description: "An absolute path, the same on every host."}
      responses: &backup
        "200":
          description: What the backup holds, or what the restore has added.
          content:
            application/json:
              schema:
                type: object
                required: [folder, jobs, unfinished_jobs, checkpoints, tokens, quotas, bytes, lost_files, warnings]
                properties:
                  folder: {type: string}
                  jobs: {type: integer}
                  unfinished_jobs: {type: integer}
                  checkpoints: {type: integer}
                  tokens: {type: integer}
                  quotas: {type: integer}
                  bytes: {type: integer}
                  lost_files: {type: integer, description: Inputs and results that no node could give to the backup. With `close` also the jobs whose saved work is left out and one for what a recovery has missed.}
                  closed: {type: boolean, description: "Whether this backup has closed the cluster."}
                  warnings: {type: array, items: {type: string}}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused", description: "Node after node failed with a file, as on a full disk. A restore has then added all but the jobs that it names."}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore:
    post:
      operationId: restore
      summary: Adds a backup to the cluster. For administrators.
      parameters: [*folder]
      responses: *backup

  /v1/reopen:
    post:
      operationId: reopen
      summary: Lets a cluster that a backup has closed take changes again. For administrators.
      responses:
        "200":
          description: The cluster is open.
          content:
            application/json:
              schema: {type: object, properties: {}}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/usage:
    get:
      operationId: getUsage
      summary: Asks some nodes how much memory and disk they use now.
      parameters:
        - {name: nodes, in: query, required: true, schema: {type: string}, description: "Up to 16 ids, with commas."}
      responses:
        "200":
          description: Those that answered in time.
          content:
            application/json:
              schema:
                type: object
                required: [usage]
                properties:
                  usage:
                    type: array
                    items:
                      type: object
                      required: [id, memory_used, disk_free]
                      properties:
                        id: {type: string}
                        memory_used: {type: integer}
                        disk_free: {type: integer}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "429": {$ref: "#/components/responses/Busy"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tokens:
    post:
      operationId: issueToken
      summary: Makes a token. For administrators.
      parameters:
        - {name: user, in: query, required: true, schema: {$ref: "#/components/schemas/UserName"}}
        - {name: note, in: query, schema: {type: string, maxLength: 200}}
      responses:
        "200":
          description: Its record, with the token itself, which no later reply has.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Token"}, {required: [token]}]
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: listTokens
      summary: All tokens, revoked or not. For administrators.
      parameters:
        - {name: user, in: query, schema: {type: string}}
      responses:
        "200":
          description: In the order of their ids.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tokens/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    delete:
      operationId: revokeToken
      summary: Revokes a token for good. Its user's jobs go on. For administrators.
      responses:
        "200":
          description: Its record, afterwards.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/quotas/{user}:
    parameters:
      - {name: user, in: path, required: true, schema: {$ref: "#/components/schemas/UserName"}}
    get:
      operationId: getQuota
      summary: Your own quota, or for administrators anyone's.
      responses: &quota
        "200":
          description: The quota.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Quota"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Unknown"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setQuota
      summary: Changes the limits that are given. Accepted jobs go on. For administrators.
      parameters:
        - {name: upload_bytes, in: query, schema: {type: integer, minimum: 0}}
        - {name: jobs, in: query, schema: {type: integer, minimum: 0}}
        - {$ref: "#/components/parameters/Call"}
      responses: *quota

  /v1/health:
    get:
      operationId: getHealth
      summary: Whether this node can serve, and whose the token is.
      responses:
        "200":
          description: It can.
          content:
            application/json:
              schema:
                type: object
                required: [node, time, user, administrator]
                properties:
                  node: {type: string}
                  format: {type: integer, description: Of its release.}
                  time: {type: number, description: By its clock.}
                  user: {type: string}
                  administrator: {type: boolean}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1:
    get:
      operationId: listRoutes
      summary: The routes that this node has for clients.
      responses:
        "200":
          description: The routes.
          content:
            application/json:
              schema:
                type: object
                required: [routes]
                properties:
                  routes: {type: array, items: {type: string, examples: ["GET /v1/jobs/{id}"]}}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/timesheet:
    get:
      operationId: getTimesheet
      summary: What this node has lately spent its time on (operations.md).
      responses:
        "200":
          description: Its last 1,024 stints, between which it had no job. A user gets only those of their own jobs.
          content:
            application/json:
              schema:
                type: object
                required: [stints]
                properties:
                  stints:
                    type: array
                    items:
                      type: object
                      required: [activity, job, members, run, began, seconds, processor_seconds, sending, awaiting_data,
                                 voting, checkpointing, flops, bytes_sent]
                      properties:
                        activity: {enum: [planning, joining, linking, standing, fetching, restoring, running, summing]}
                        job: {type: string}
                        members: {type: integer, description: "Of the gang, or 0 if that was not known."}
                        run: {type: integer, description: "0 for the answer, and more for its checks."}
                        began: {type: number, description: In seconds since 1970.}
                        seconds: {type: number}
                        processor_seconds: {type: number, description: "Of the whole process, or 0 for planning."}
                        sending: {type: number, description: Seconds of waiting while its own messages had not all left.}
                        awaiting_data: {type: number, description: Seconds of waiting only for its peers' messages.}
                        voting: {type: number, description: Seconds of waiting for the gang to agree on something.}
                        checkpointing: {type: number, description: Seconds of standing still for a checkpoint.}
                        flops: {type: number}
                        bytes_sent: {type: number}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: getNodeMetrics
      summary: This node's metrics (operations.md).
      responses: &metrics
        "200":
          description: In Prometheus's text format.
          content:
            text/plain: {}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics/cluster:
    get:
      operationId: getClusterMetrics
      summary: The whole cluster's metrics.
      responses: *metrics

  /metrics/targets:
    get:
      operationId: listMetricsTargets
      summary: The nodes, for Prometheus to find them.
      responses:
        "200":
          description: In the format of its HTTP service discovery.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [targets, labels]
                  properties:
                    targets: {type: array, items: {type: string}}
                    labels: {type: object, additionalProperties: {type: string}}
        "401": {$ref: "#/components/responses/Unknown"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /:
    get:
      operationId: getStatusPage
      summary: The status page. It holds no data, and asks its reader for a token.
      security: []
      responses:
        "200":
          description: The page.
          content:
            text/html: {}

  /page/{file}:
    get:
      operationId: getStatusPageFile
      summary: A script or style sheet of the status page.
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content:
            "*/*": {}
        "404": {$ref: "#/components/responses/NotFound"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A user's token, or the administrator's."}

  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Call:
      name: Harrow-Call
      in: header
      description: A random text, the same in all attempts to send one request and never used again. Only one of them then has an effect, and the others answer with the present state. A drain that one of them refused is refused by all.
      schema: {type: string}

  responses:
    Job:
      description: The job.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Job"}
    Refused:
      description: >-
        The input is bad, the job can never fit, fewer than five nodes are alive, a quota is reached, or
        the cluster's queue is full. The sentence has the figures.
      content: &error
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Unknown: {description: "The token is missing, unknown or revoked.", content: *error}
    Forbidden: {description: Only an administrator may do this., content: *error}
    NotFound: {description: "There is no such thing, or it is another owner's job.", content: *error}
    NoResult: {description: The job is not done., content: *error}
    TooLarge: {description: The body is beyond the user's quota., content: *error}
    Damaged: {description: The upload does not match its checksum. Send it again., content: *error}
    NoRoomYet: {description: Your quota or the queue is full. Submit again when some job has ended., content: *error}
    Busy: {description: "This node or the cluster is busy. Try another, and pause if that repeats.", content: *error}
    Unavailable: {description: This node cannot serve now; it may have lost the ledger. Try another., content: *error}

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string, description: One sentence.}

    Sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
    State: {type: string, enum: [queued, running, paused, done, failed, cancelled]}
    UserName: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$", not: {const: admin}}

    Options:
      description: The first line of a submission. A null stands for the default.
      type: object
      additionalProperties: false
      properties:
        name: {type: string, maxLength: 200}
        owner: {type: string, maxLength: 200, description: By default the token's. Only administrators may name another.}
        priority: {type: integer, default: 0, description: "Among an owner's jobs, higher runs sooner. Only administrators may go above 0."}
        tolerance: {type: number, minimum: 0, default: 1.0e-10, description: A result whose error estimate exceeds it is inexact.}
        atol: {type: number, minimum: 0, default: 0, description: "Unless its absolute error is within atol * 2^atol_exp2."}
        atol_exp2: {type: integer, default: 0}
        verify: {type: boolean, description: "Left out, the error is bounded or measured, whichever is cheaper. True always measures it in doubles; false runs once, unchecked (accuracy.md)."}
        precision: {enum: [double, wide], description: "Left out, a job goes on in wide arithmetic if doubles lose its digits (wide-arithmetic.md)."}
        probe: {type: boolean, description: "Whether to audit an answer that a second run checks too. Left out, it is not (accuracy.md)."}
        environments: {type: boolean, default: false, description: "Also gives the value's derivative by every tensor (environments.md). No index may be open."}
        readings: {type: array, items: {type: array, items: {oneOf: [{type: integer}, {enum: [quadratic]}]}, minItems: 2, maxItems: 3}, description: "Makes the job a sweep, which gives a number for each of these stretches [begin, end) of its tensors, or for each tensor of [begin, end, quadratic] (sweeps.md)."}
        legend: {type: array, items: {type: number}, description: "Says what a sweep's readings mean, and is copied into its result (formats/environments.md)."}
        eigenvalues: {type: integer, minimum: 1, maximum: 32, description: "The network is a row of a lattice, and the job gives so many of its largest eigenvalues (eigenvalues.md)."}
        before: {type: array, items: {type: [string, integer]}, description: The labels that such a row takes.}
        after: {type: array, items: {type: [string, integer]}, description: "The labels that it hands on, in the same order."}
        krylov_vectors: {type: integer, minimum: 6, maximum: 96, description: How many vectors the search for eigenvalues holds. By default the planner chooses.}
        vectors: {type: boolean, default: false, description: "Whether that search gives its eigenvectors too (formats/environments.md)."}
        most_products: {type: integer, minimum: 2, maximum: 20000, description: "How often that search may multiply by the row. By default 1,000, and 250 for each eigenvalue; up to four times that for vectors of middling size."}
        symmetry: {type: boolean, description: "By default an abelian symmetry is found from the exact zeros, and used if that is faster.
          False looks for none, and true uses it wherever it can. See symmetry.md."}
        whole_tensors: {type: boolean, default: false, description: "Never splits tensors of low rank in two, joins the indices of diagonal ones, or writes a norm in real numbers (accuracy.md)."}
        path:
          description: Your own order, as an SSA path.
          type: array
          items: {type: array, minItems: 2, maxItems: 2, items: {type: integer, minimum: 0}}
        sliced_indices: {type: array, items: {type: [string, integer]}, description: Labels of indices to slice.}
        min_slices: {type: integer, minimum: 1, description: Refused if the indices allow fewer.}
        max_width: {type: number, minimum: 0, description: No slice has a tensor of more than 2^max_width elements.}
        gang_size: {type: integer, minimum: 1, description: "Spreads each slice over this many nodes, however small it is; over fewer if only fewer are free and it fits."}
        planning_seconds: {type: number, minimum: 0, maximum: 3600, description: "The planner's budget. On an overloaded machine a short one may overrun, up to 60 s."}
        seed: {type: integer, minimum: 0, description: The planner's.}
        objective: {type: string, enum: [time, flops], default: time}
        reuse_plan: {type: boolean, default: true, description: "If false, plans afresh even if this owner's network of this structure has been planned before."}

    Job:
      type: object
      required: [id, name, part, owner, priority, tolerance, state, reason, starts_in_seconds, seconds_left, submitted_at,
                 accepted_at, started_at, ended_at, slices_done, slices_total, steps_done, steps_total, coordinator,
                 fraction_done, gangs, duplicates, plan, stats, result]
      properties:
        id: {type: string}
        name: {type: string}
        part: {type: boolean, description: "Its value is not an answer, since its client makes one of it, as Python's `expectations` does. It was submitted with Harrow-Part, or its name ends in \" (part)\"."}
        owner: {type: string}
        priority: {type: integer}
        tolerance: {type: number}
        state: {$ref: "#/components/schemas/State"}
        reason: {type: string, description: "Why it waits, is paused or has failed; or, while it runs, that it is about to be paused, that it hardly gets on and why, that its sums are being added up, that its gangs keep breaking, or that its checkpoints are not saved."}
        starts_in_seconds: {type: [number, "null"], description: "An estimate, while it waits for its turn; not while it is paused for want of nodes or disk."}
        seconds_left: {type: [number, "null"], description: "An estimate, while nodes compute for it, if it keeps as many."}
        fraction_done: {type: number, description: "From 0 to 1, by predicted time, and finer than steps. It never goes back."}
        submitted_at: {type: number}
        accepted_at: {type: number}
        origin: {type: integer, description: "Not 0 for a job that was restored beside others. Of two jobs with one origin, the newer has the greater id; otherwise compare `accepted_at`."}
        started_at: {type: [number, "null"]}
        ended_at: {type: [number, "null"]}
        slices_done: {type: integer, description: "Never goes back, whichever nodes you ask."}
        slices_total: {type: integer, description: "It grows if a job with split gates falls back to whole tensors (accuracy.md), which also changes its `plan`."}
        steps_done: {type: integer, description: Never goes back either.}
        steps_total: {type: integer, description: "Of all its runs. It grows if a doubt about the accuracy adds one."}
        coordinator: {type: [string, "null"], description: Its node.}
        gangs:
          description: One that has lost a member is no longer listed.
          type: array
          items: {$ref: "#/components/schemas/Gang"}
        duplicates:
          description: >-
            Gangs that run a range a second time, because its gang in `gangs` lags. Only the first to finish
            counts. If the one in `gangs` ends unfinished, its duplicate moves there, with its present step as
            resumed_at; or, if it is behind the checkpoint, a new gang takes over.
          type: array
          items: {$ref: "#/components/schemas/Gang"}
        plan: {$ref: "#/components/schemas/Plan"}
        stats: {$ref: "#/components/schemas/Stats"}
        result:
          anyOf: [{$ref: "#/components/schemas/Result"}, {type: "null"}]

    Gang:
      type: object
      required: [epoch, nodes, range, current_step, checkpoint_step, resumed_at, fractional_steps, shares, waits]
      properties:
        epoch: {type: integer}
        nodes: {type: array, items: {type: string}, description: By rank.}
        range: {type: integer, description: "The slices that it works on; its steps count within them. A second run's ranges are numbered after the first's."}
        current_step: {type: integer}
        checkpoint_step: {type: integer}
        resumed_at: {type: [integer, "null"], description: The step at which it started after a failure.}
        fractional_steps:
          description: >-
            Those three before they are rounded down. Within a long operation they count the part of it that
            a checkpoint holds. Once a gang has completed no step for 10 s, they count the part that all members
            have done. The Python client and the status page show these.
          type: object
          required: [current_step, checkpoint_step, resumed_at]
          properties:
            current_step: {type: number}
            checkpoint_step: {type: number}
            resumed_at: {type: [number, "null"]}
        shares: {type: [array, "null"], items: {type: number}, description: "Each member's part of the blocks, if they are not equal."}
        waits:
          description: >-
            By rank; empty in a gang of one. If all wait mostly for one member, which itself waits least, that
            one is slow. If `peers` is small, few links are busy.
          type: object
          required: [seconds, peers, mostly_for, seconds_for_it]
          properties:
            seconds: {type: array, items: {type: number}, description: How long it has waited.}
            peers: {type: array, items: {type: number}, description: "For how many at once, on average."}
            mostly_for: {type: array, items: {type: integer}, description: The rank that it waited for most.}
            seconds_for_it: {type: array, items: {type: number}}

    Plan:
      description: See planner.md.
      type: object
      required: [min_nodes, gang_size, seconds, node_seconds, peak_node_bytes, min_nodes_peak_bytes, resume_seconds, warning]
      properties:
        min_nodes: {type: integer}
        gang_size: {type: integer}
        seconds: {type: [number, "null"], description: "Predicts running_seconds, alone on the cluster and with no failure. Null if no rates had been measured."}
        node_seconds: {type: number}
        peak_node_bytes: {type: integer, description: Holds for a full gang with equal shares.}
        min_nodes_peak_bytes: {type: integer, description: Holds for every member of any gang.}
        resume_seconds: {type: number}
        warning: {type: [string, "null"], description: "Says so if memory has made the job over ten times dearer, or its checkpoints do not fit the disks, or else if it cannot resume in 60 s. The reply to a submission also says if two failures could leave too few nodes for it."}

    Stats:
      type: object
      required: [flops, bytes_sent, checkpoint_bytes, runs, recoveries, peak_node_bytes, planning_seconds, queued_seconds,
                 running_seconds, computing_node_seconds, waiting_node_seconds, checkpointing_node_seconds]
      properties:
        flops: {type: number}
        bytes_sent: {type: integer}
        checkpoint_bytes: {type: integer}
        runs: {type: integer, description: "Of the whole network: the answer, and those that check it. Samples have their own counts in their records."}
        recoveries: {type: integer}
        peak_node_bytes: {type: integer}
        planning_seconds: {type: number}
        queued_seconds: {type: number}
        running_seconds: {type: number}
        computing_node_seconds: {type: number}
        waiting_node_seconds: {type: number}
        checkpointing_node_seconds: {type: number}

    Result:
      description: The value is the mantissa, which has a route of its own, times 2^exp2.
      type: object
      required: [kind, shape, dtype, environments, exp2, error_estimate, log2_error, assurance, inexact, inexact_cause, inexact_reason,
                 problems, samples, bytes, sha256, number, stats]
      properties:
        kind:
          enum: [value, samples, environments, readings, means, eigenvalues, null]
          description: >-
            What the result's route gives: a mantissa, the records of formats/samples.md, or for the last four the outputs of
            formats/environments.md. `means` are readings with a legend, which are not yet the answer. Null for one of those four
            that format 9 or older has accepted.
        shape: {type: array, items: {type: integer}}
        dtype: {enum: [float64, complex128], description: Real if no value in the network has an imaginary part.}
        environments: {type: integer, description: "So many follow the mantissa, or else so many eigenvalues, or earlier readings of a sweep (formats/environments.md). The error is then the worst of them all."}
        exp2: {type: integer}
        error_estimate: {type: [number, "null"], description: Relative. Null if it is infinite.}
        log2_error: {type: [number, "null"], description: "log2 of the same error, not relative. Null if that is 0, or if both are infinite."}
        tolerance: {type: [number, "null"], description: "The job's. Null if it is infinite."}
        log2_atol: {type: [number, "null"], description: "log2 of the job's atol * 2^atol_exp2. Null if that is 0 or infinite, or an older release accepted the job."}
        assurance: {enum: [bounded, certified, measured, unchecked], description: How the estimate was found (accuracy.md).}
        exact: {type: boolean, description: "Whether it is proved to have no error, as a count below 2^53 is. If this is missing, take it as false."}
        may_cancel: {type: boolean, description: "False if it is proved that no terms cancel. If this is missing, take it as true."}
        may_underflow: {type: boolean, description: "False if nothing has underflowed, or that is proved harmless to every entry. If this is missing, take it as true. If both are false, each entry is within the tolerance of itself."}
        precision: {enum: [double, wide], description: The arithmetic that gave the result (wide-arithmetic.md).}
        low_parts:
          type: [object, "null"]
          description: Null unless the job asked for more digits than a double has. As many low parts then follow the mantissa, and these are the errors of their sum.
          required: [error_estimate, log2_error]
          properties:
            error_estimate: {type: [number, "null"]}
            log2_error: {type: [number, "null"]}
        inexact: {type: boolean, description: "The estimate, or that of one of the problems, exceeds both the job's tolerance and its atol."}
        inexact_cause: {enum: [cancellation, underflow, null]}
        inexact_reason: {type: [string, "null"], description: "The cause and what to do, as a sentence."}
        problems:
          type: [object, "null"]
          description: The verdicts on the problems that share this result (accuracy.md). Null if it is one problem, or inexact as a whole.
          required: [axes, inexact, listed, error_of_inexact, log2_error_of_inexact, error_of_others]
          properties:
            axes: {type: array, items: {type: integer}, description: Problems are numbered row-major over these axes.}
            inexact: {type: integer, description: How many are inexact.}
            listed: {type: array, items: {type: integer}, description: "The first 2,048 of those. If there are more, doubt all after the last that do not exceed `largest_unlisted`."}
            largest_unlisted: {type: [number, "null"], description: "No inexact problem beyond those listed has a larger entry in the mantissa. Null if it is infinite."}
            error_of_inexact: {type: [number, "null"], description: "The worst of those, relative to itself. Null if it is infinite."}
            least_error_of_inexact: {type: [number, "null"], description: "The best of those, relative to itself. Null if it is infinite, or an older release made the result."}
            log2_error_of_inexact: {type: [number, "null"], description: Their largest absolute error.}
            log2_error_within_atol: {type: [number, "null"], description: "The largest absolute error of the problems that pass only by the atol. Null if there are none, or it is not known."}
            within_atol:
              type: [object, "null"]
              description: Which problems pass only by the atol. If it is null, any may have `log2_error_within_atol`.
              required: [listed, largest_unlisted, error_of_others]
              properties:
                listed: {type: array, items: {type: integer}, description: "The first 2,048 of them."}
                largest_unlisted: {type: [number, "null"], description: "Null if all are listed. Otherwise none of the rest has a larger entry in the mantissa."}
                error_of_others: {type: number, description: The worst relative error of the problems that pass by the tolerance.}
            one_is_no_zero: {type: boolean, description: "The checks have shown that some inexact problem is no zero, though it is faint. Only a job with precision `double` looks for that."}
            error_of_others: {type: [number, "null"], description: The worst relative error of the problems that pass.}
        samples:
          type: [object, "null"]
          description: Null unless the network has a `sample_index`. The result's route then gives a record for each sample (formats/samples.md), `shape` begins with their number, and the errors here are the worst.
          required: [shape, axes, inexact]
          properties:
            shape: {type: array, items: {type: integer}, description: Samples are numbered row-major over these sizes.}
            axes: {type: array, items: {type: integer}, description: "Their places in the network's output. If that lacks the `sample_index`, the first size has none."}
            inexact: {type: integer, description: How many are inexact.}
        bytes: {type: integer, description: Of the mantissa.}
        number: {type: [array, "null"], items: {type: number}, description: "The mantissa's real and imaginary parts, if it is the answer: the shape is empty, the kind is `value` or `environments`, and the job is no `part`."}
        sha256: {$ref: "#/components/schemas/Sha256"}
        stats: {$ref: "#/components/schemas/Stats"}

    Node:
      type: object
      required: [id, address, host, rack, pid, alive, draining, voter, etcd_pid, memory, threads, host_cores, rates, pinned,
                 disk_size, disk_room, disk_full, busy, jobs]
      properties:
        id: {type: string}
        address: {type: string}
        host: {type: string}
        rack: {type: [string, "null"]}
        pid: {type: integer}
        format: {type: integer, description: "That of its release."}
        alive: {type: boolean}
        draining: {type: boolean}
        quarantined: {type: boolean, description: "It has failed its peers, and gets work and files only at need."}
        voter: {type: boolean}
        etcd_pid: {type: [integer, "null"]}
        memory: {type: integer, description: Its cap.}
        threads: {type: integer}
        host_cores: {type: integer}
        rates: {type: object, additionalProperties: {type: number}, description: "Those of its rates (node.md) that are known, by name."}
        pinned: {type: object, additionalProperties: {type: number}, description: Those that its operator gave.}
        disk_size: {type: integer}
        disk_room:
          type: object
          description: About the most that its store has had for checkpoints since it started, counting what it already held.
          required: [own, file_system, device]
          properties:
            own: {type: integer, description: Within its budget.}
            file_system: {type: integer, description: Without a budget.}
            device: {type: integer, description: The nodes of a host that have the same one share that room.}
        disk_full: {type: boolean}
        busy: {type: boolean, description: It computes for anyone's job.}
        jobs: {type: array, items: {type: string}, description: "Those that it computes for, and that the token may see."}

    Drain:
      type: object
      required: [node, draining, safe_to_stop, duties]
      properties:
        node: {type: string}
        draining: {type: boolean}
        safe_to_stop: {type: boolean}
        duties: {type: array, items: {type: string}, description: A sentence for each that it still has.}

    Token:
      type: object
      required: [id, user, note, issued_at, revoked_at]
      properties:
        id: {type: string, description: "Names it in public, and opens nothing."}
        user: {$ref: "#/components/schemas/UserName"}
        note: {type: string}
        issued_at: {type: number}
        revoked_at: {type: [number, "null"]}
        token: {type: string, description: Only in the reply that issues it.}

    Quota:
      type: object
      required: [user, upload_bytes, jobs, unfinished_jobs]
      properties:
        user: {$ref: "#/components/schemas/UserName"}
        upload_bytes: {type: integer, description: "Of one submission, both as sent and as complex doubles."}
        jobs: {type: integer, description: The most that may be unfinished.}
        unfinished_jobs: {type: integer}
