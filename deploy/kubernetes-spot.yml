# Any number of spot workers beside three stable holders. docs/fleets.md says how to start and upgrade them.
# There is no liveness probe, since a pod that seems stuck may hold the last copy of the state.
apiVersion: v1
kind: ConfigMap
metadata: {name: swarmfill}
data:
  SWARMFILL_NEIGHBORS: swarmfill:7400
  SWARMFILL_METRICS: "0.0.0.0:7401"
---
# The neighbors are the holders and the founder. Workers that wait would only hide them from each other.
apiVersion: v1
kind: Service
metadata: {name: swarmfill}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # Holders that wait for a founder are not ready.
  selector: {app: swarmfill, neighbor: "true"}
  ports: [{name: swarmfill, port: 7400}]
---
# Prometheus finds every pod under this name.
apiVersion: v1
kind: Service
metadata: {name: swarmfill-metrics}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: swarmfill}
  ports: [{name: metrics, port: 7401}]
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: swarmfill}
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: holder}
spec:
  maxUnavailable: 1  # The holders have the votes.
  selector:
    matchLabels: {app: swarmfill, role: holder}
---
apiVersion: v1
kind: List
items:
  # Add a GPU to `resources`, and a selector for your spot nodes.
  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: worker}
    spec:
      # It names no `replicas`, so `apply` leaves the fleet's size as it is.
      strategy: {type: Recreate}  # Releases cannot train together.
      selector:
        matchLabels: {app: swarmfill, role: worker}
      template:
        metadata:
          labels: {app: swarmfill, role: worker}
        spec:
          <<: &pod
            terminationGracePeriodSeconds: 900  # A holder saves on SIGTERM.
            shareProcessNamespace: true  # Process 1 would ignore a SIGTERM that it does not handle.
            enableServiceLinks: false
            automountServiceAccountToken: false
            securityContext: {runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
          containers:
            - <<: &container
                image: swarmfill-job
                envFrom: [{configMapRef: {name: swarmfill}}]
                ports:
                  - {name: swarmfill, containerPort: 7400}
                  - {name: metrics, containerPort: 7401}
                readinessProbe:
                  httpGet: {path: /ready, port: metrics}
                  timeoutSeconds: 5
                resources:
                  requests: {cpu: "2", memory: 2Gi}
              name: worker
              command:
                - sh
                - -ec
                - |
                  cd /scratch && ln -sf /keys/run.pem /keys/pool.pem /keys/pool.key .
                  export SWARMFILL_CREDENTIALS=. TMPDIR="$PWD"
                  exec python /opt/swarmfill/train.py --no-save --text /data/text.txt
              volumeMounts:
                - {name: data, mountPath: /data, readOnly: true}
                - {name: keys, mountPath: /keys, readOnly: true}
                - {name: scratch, mountPath: /scratch}
                - &shared {name: shm, mountPath: /dev/shm}
          volumes:
            - &data {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - &pool {name: keys, secret: {secretName: spot, defaultMode: 0440}}
            - {name: scratch, emptyDir: {}}
            # Ranks and loaders share memory there, and a container's own has only 64 MB.
            - &shm {name: shm, emptyDir: {medium: Memory}}
  # It runs only while a person founds or restores the run.
  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: founder}
    spec:
      replicas: 0
      strategy: {type: Recreate}
      selector:
        matchLabels: {app: swarmfill, role: founder}
      template:
        metadata:
          labels: {app: swarmfill, role: founder, neighbor: "true"}
        spec:
          <<: *pod
          containers:
            - <<: *container
              name: founder
              command:
                - sh
                - -ec
                - |
                  mkdir -p /data/founder && cd /data/founder && ln -sf /keys/run.pem /keys/pool.pem /keys/pool.key .
                  export SWARMFILL_CREDENTIALS=. TMPDIR="$PWD"
                  exec python /opt/swarmfill/train.py --text /data/text.txt --checkpoint /data/checkpoint.safetensors
              volumeMounts:
                - &writable {name: data, mountPath: /data}
                - &keys {name: keys, mountPath: /keys, readOnly: true}
                - *shared
          volumes: [*data, *pool, *shm]
  # Place these on nodes that are not preempted. The pods of one StatefulSet would share their keys.
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: holder-a}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: holder-a}
      updateStrategy: {type: OnDelete}  # Otherwise a change would restart every copy at once.
      template:
        metadata:
          labels: {app: swarmfill, role: holder, neighbor: "true", name: holder-a}
        spec:
          <<: &holder
            <<: *pod
            topologySpreadConstraints:
              - maxSkew: 1
                topologyKey: kubernetes.io/hostname
                whenUnsatisfiable: ScheduleAnyway
                labelSelector:
                  matchLabels: {app: swarmfill, role: holder}
            containers:
              - <<: *container
                name: holder
                command:
                  - sh
                  - -ec
                  - |
                    mkdir -p "/data/$HOSTNAME" && cd "/data/$HOSTNAME" && ln -sf /keys/run.pem /keys/worker.pem /keys/worker.key .
                    export SWARMFILL_CREDENTIALS=. TMPDIR="$PWD" SWARMFILL_STABLE=true
                    export SWARMFILL_ADVERTISE="$HOSTNAME.swarmfill:7400" SWARMFILL_HANDOVER_FOLDER=/data/handover
                    exec swarmfill hold --stay --checkpoint /data/checkpoint.safetensors
                volumeMounts: [*writable, *keys]
          volumes: [*data, {name: keys, secret: {secretName: holder-a, defaultMode: 0440}}]
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: holder-b}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: holder-b}
      updateStrategy: {type: OnDelete}
      template:
        metadata:
          labels: {app: swarmfill, role: holder, neighbor: "true", name: holder-b}
        spec:
          <<: *holder
          volumes: [*data, {name: keys, secret: {secretName: holder-b, defaultMode: 0440}}]
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: holder-c}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: holder-c}
      updateStrategy: {type: OnDelete}
      template:
        metadata:
          labels: {app: swarmfill, role: holder, neighbor: "true", name: holder-c}
        spec:
          <<: *holder
          volumes: [*data, {name: keys, secret: {secretName: holder-c, defaultMode: 0440}}]
