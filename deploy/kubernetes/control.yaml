apiVersion: v1
kind: Service
metadata: {name: cascade-control}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # None gets ready before the others can reach it.
  selector: {app: cascade-control}
  ports:
    - {name: nodes, port: 7000}
    - {name: members, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cascade-control}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cascade-control}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cascade-control}
spec:
  serviceName: cascade-control
  replicas: 3
  podManagementPolicy: Parallel # The first start waits for all.
  minReadySeconds: 15
  selector:
    matchLabels: {app: cascade-control}
  template:
    metadata:
      labels: {app: cascade-control}
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: cascade-control}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: cascade-control}
      containers:
        - name: control
          image: cascade
          args:
            - control
            - --name=$(POD)
            - --dir=/var/lib/cascade/control
            - --listen=0.0.0.0:7000
            - --peer-listen=0.0.0.0:7001
            - --members=cascade-control-0=cascade-control-0.cascade-control:7001,cascade-control-1=cascade-control-1.cascade-control:7001,cascade-control-2=cascade-control-2.cascade-control:7001
            - --nodes=6 # Set the shape before the first start, and leave it afterwards.
            - --shards=64
            - --followers=3
            - --credentials=/etc/cascade
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: nodes, containerPort: 7000}
            - {name: members, containerPort: 7001}
          readinessProbe:
            exec:
              command: [/usr/local/bin/cascade, control, members, "--control=127.0.0.1:7000", --credentials=/etc/cascade]
            # The name service keeps a pod's old address for up to 30 s, and a Parallel rollout may ignore minReadySeconds.
            initialDelaySeconds: 35
            periodSeconds: 5
            timeoutSeconds: 5
          # There is no probe of liveness: a member that waits for the others answers nothing, and a restart would not help it.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cascade}
            - {name: credentials, mountPath: /etc/cascade, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: cascade-control}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
