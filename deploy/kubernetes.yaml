# One firm's replica. Copy its directory into the volume before the first start; see docs/operating/packages.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: viewsync
spec:
  # Two pods with one key would be a faulty replica.
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: 1Ti}
---
# The archive and the gateway's checkpoints outlast the loss of the first volume.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: viewsync-archive
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Ti}
---
apiVersion: v1
kind: Service
metadata:
  name: viewsync
spec:
  type: LoadBalancer
  selector: {app: viewsync}
  # A replica becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  ports:
    - {name: peer, port: 7100}
    - {name: client, port: 7101}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: viewsync
spec:
  # A drain cannot see the other firms' replicas, so it waits for the operator to delete the pod.
  maxUnavailable: 0
  selector:
    matchLabels: {app: viewsync}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: viewsync
spec:
  serviceName: viewsync
  replicas: 1
  # The operator deletes the pod once "viewsync status --can-restart" allows it.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: viewsync}
  template:
    metadata:
      labels: {app: viewsync}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: replica
          image: viewsync:latest
          imagePullPolicy: IfNotPresent
          resources:
            requests: {cpu: "4", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          readinessProbe:
            httpGet: {path: /readyz, port: 7102}
          volumeMounts:
            - {name: replica, mountPath: /var/lib/viewsync}
            - {name: archive, mountPath: /var/lib/viewsync/archive}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: replica
          persistentVolumeClaim: {claimName: viewsync}
        - name: archive
          persistentVolumeClaim: {claimName: viewsync-archive}
        - name: temporary
          emptyDir: {}
