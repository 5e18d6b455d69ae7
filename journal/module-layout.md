# Module layout

Twenty modules lay side by side, and `protocol`, `sequencer` and `cli` each had several jobs. They are now grouped
under `core/`, `server/`, `clients/` and `testing/`. Three choices were not obvious:

- `config` and `transport` are modules, but keep the packages `dev.orderpipe.protocol.config` and `.transport`.
  The client's public `ClusterAccess` exposes `ClusterConfig`, so a rename would break users' programs for no gain.
- The sequencer's replicated state moved to `control` with the policies. Every policy reads it and the sequencer runs
  the policies, so leaving it behind would have made a cycle.
- `simulated-io` absorbed `simulated-transport`, and so depends on `transport`. Maven permits no cycle even in test
  scope, so the transport's tests that need a simulated network are in `simulated-io`.
