# Three workers and three holders. docs/operations.md says how to make the Secrets and found the run.
# There is no liveness probe, since a pod that seems stuck may hold the last copy of the state.
apiVersion: v1
kind: ConfigMap
metadata: {name: swarmfill}
data:
  # Every pod must be listed. Add a new one here, and restart the others one by one, before it starts.
  SWARMFILL_NEIGHBORS: >-
    worker-a-0.swarmfill:7400 worker-b-0.swarmfill:7400 worker-c-0.swarmfill:7400
    holder-a-0.swarmfill:7400 holder-b-0.swarmfill:7400 holder-c-0.swarmfill:7400
  SWARMFILL_CREDENTIALS: "."
  SWARMFILL_HANDOVER_FOLDER: /data/handover
  SWARMFILL_METRICS: "0.0.0.0:7401"
  SWARMFILL_FOUNDER_WAIT_S: "30"
---
apiVersion: v1
kind: Service
metadata: {name: swarmfill}  # The neighbors' names end in this, so it must be no public domain.
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # Pods that hold no state must find each other.
  selector: {app: swarmfill}
  ports:
    - {name: swarmfill, port: 7400}
    - {name: metrics, port: 7401}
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
# The pods of one StatefulSet all mount the same Secrets, so each pod has a StatefulSet of its own.
# With the others' keys, a revoked worker could come back under their names.
apiVersion: v1
kind: List
items:
  # Add a GPU to `resources` to train on it.
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: worker-a}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: worker-a}
      updateStrategy: {type: OnDelete}  # Otherwise a change would restart every copy at once.
      template:
        metadata:
          labels: {app: swarmfill, role: worker, name: worker-a}
        spec:
          <<: &worker
            terminationGracePeriodSeconds: 900  # It saves on SIGTERM.
            shareProcessNamespace: true  # Process 1 would ignore a SIGTERM that it does not handle.
            enableServiceLinks: false
            automountServiceAccountToken: false
            securityContext: {runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
            topologySpreadConstraints:
              - maxSkew: 1
                topologyKey: kubernetes.io/hostname
                whenUnsatisfiable: ScheduleAnyway
                labelSelector:
                  matchLabels: {app: swarmfill, role: worker}
            containers:
              - name: worker
                image: swarmfill-job
                command:
                  - sh
                  - -ec
                  - |
                    mkdir -p "/data/$HOSTNAME" && cd "/data/$HOSTNAME"
                    for file in run.pem worker.pem worker.key; do ln -sf "/keys/$file" "$file"; done
                    export TMPDIR="$PWD"
                    exec python /opt/swarmfill/train.py --closed --text ../text.txt --checkpoint ../checkpoint.safetensors
                envFrom: [{configMapRef: {name: swarmfill}}]
                ports:
                  - {name: swarmfill, containerPort: 7400}
                  - {name: metrics, containerPort: 7401}
                readinessProbe:
                  httpGet: {path: /ready, port: metrics}
                  timeoutSeconds: 5
                resources:
                  requests: {cpu: "2", memory: 2Gi}
                volumeMounts:
                  - {name: data, mountPath: /data}
                  - {name: keys, mountPath: /keys, readOnly: true}
                  - {name: shm, mountPath: /dev/shm}
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: worker-a, defaultMode: 0440}}
            # Ranks and loaders share memory there, and a container's own has only 64 MB.
            - &shm {name: shm, emptyDir: {medium: Memory}}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: worker-b}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: worker-b}
      updateStrategy: {type: OnDelete}
      template:
        metadata:
          labels: {app: swarmfill, role: worker, name: worker-b}
        spec:
          <<: *worker
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: worker-b, defaultMode: 0440}}
            - *shm
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: worker-c}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: worker-c}
      updateStrategy: {type: OnDelete}
      template:
        metadata:
          labels: {app: swarmfill, role: worker, name: worker-c}
        spec:
          <<: *worker
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: worker-c, defaultMode: 0440}}
            - *shm
  # They keep the run alive when every worker is preempted, so place them on nodes that are not.
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: holder-a}
    spec:
      serviceName: swarmfill
      selector:
        matchLabels: {app: swarmfill, name: holder-a}
      updateStrategy: {type: OnDelete}
      template:
        metadata:
          labels: {app: swarmfill, role: holder, name: holder-a}
        spec:
          <<: &holder
            terminationGracePeriodSeconds: 900  # It saves on SIGTERM.
            shareProcessNamespace: true  # Process 1 would ignore a SIGTERM that it does not handle.
            enableServiceLinks: false
            automountServiceAccountToken: false
            securityContext: {runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
            topologySpreadConstraints:
              - maxSkew: 1
                topologyKey: kubernetes.io/hostname
                whenUnsatisfiable: ScheduleAnyway
                labelSelector:
                  matchLabels: {app: swarmfill, role: holder}
            containers:
              - name: holder
                image: swarmfill-job
                command:
                  - sh
                  - -ec
                  - |
                    mkdir -p "/data/$HOSTNAME" && cd "/data/$HOSTNAME"
                    for file in run.pem worker.pem worker.key; do ln -sf "/keys/$file" "$file"; done
                    export TMPDIR="$PWD"
                    swarmfill wait --checkpoint ../checkpoint.safetensors
                    exec swarmfill hold --checkpoint ../checkpoint.safetensors
                envFrom: [{configMapRef: {name: swarmfill}}]
                env: [{name: SWARMFILL_STABLE, value: "true"}]
                ports:
                  - {name: swarmfill, containerPort: 7400}
                  - {name: metrics, containerPort: 7401}
                readinessProbe:
                  httpGet: {path: /ready, port: metrics}
                  timeoutSeconds: 5
                resources:
                  requests: {cpu: "1", memory: 1Gi}
                volumeMounts:
                  - {name: data, mountPath: /data}
                  - {name: keys, mountPath: /keys, readOnly: true}
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: holder-a, defaultMode: 0440}}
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
          labels: {app: swarmfill, role: holder, name: holder-b}
        spec:
          <<: *holder
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: holder-b, defaultMode: 0440}}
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
          labels: {app: swarmfill, role: holder, name: holder-c}
        spec:
          <<: *holder
          volumes:
            - {name: data, persistentVolumeClaim: {claimName: swarmfill}}
            - {name: keys, secret: {secretName: holder-c, defaultMode: 0440}}
