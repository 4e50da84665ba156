# A test bed of two regions on one machine. Its one volume holds every key. See docs/deployment.md.
name: cerise

x-container: &container
  image: cerise
  pull_policy: never
  read_only: true
  cap_drop: [ALL]
  tmpfs: [/tmp]
  volumes:
    - data:/var/lib/cerise
    - cache:/var/cache/cerise
    - ./compose-topology.toml:/topology.toml:ro

x-node: &node
  <<: *container
  depends_on: {init: {condition: service_completed_successfully}}
  restart: unless-stopped
  stop_grace_period: 15s
  ulimits: {nofile: 262144}
  entrypoint: [sh, -c, "exec cerise node run grid/nodes/$$HOSTNAME"]
  healthcheck:
    test: cerise node status grid/nodes/$$HOSTNAME
    interval: 10s
    start_period: 3m

services:
  init:
    <<: *container
    build: {context: .., dockerfile: deploy/Dockerfile}
    entrypoint:
      - sh
      - -c
      - test -e grid/alliance.json || cerise init grid --topology /topology.toml --generate-remote-keys
  north-replica-0: {<<: *node, hostname: north-replica-0}
  north-replica-1: {<<: *node, hostname: north-replica-1}
  north-replica-2: {<<: *node, hostname: north-replica-2}
  north-gateway-0: {<<: *node, hostname: north-gateway-0}
  north-gateway-1: {<<: *node, hostname: north-gateway-1}
  south-replica-0: {<<: *node, hostname: south-replica-0}
  south-replica-1: {<<: *node, hostname: south-replica-1}
  south-replica-2: {<<: *node, hostname: south-replica-2}
  south-gateway-0: {<<: *node, hostname: south-gateway-0}
  south-gateway-1: {<<: *node, hostname: south-gateway-1}

volumes: {data: {}, cache: {}}
