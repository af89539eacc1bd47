apiVersion: v1
kind: Service
metadata: {name: cascade-node}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # None gets ready before the others can reach it.
  selector: {app: cascade-node}
  ports:
    - {name: cascade, port: 7016}
    - {name: resp, port: 7017}
    - {name: https, port: 7018}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cascade-node}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cascade-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cascade-node}
spec:
  serviceName: cascade-node
  replicas: 6
  podManagementPolicy: Parallel # The first start waits for all.
  minReadySeconds: 5
  selector:
    matchLabels: {app: cascade-node}
  template:
    metadata:
      labels: {app: cascade-node}
    spec:
      terminationGracePeriodSeconds: 20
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
                matchLabels: {app: cascade-node}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: cascade-node}
      containers:
        - name: node
          image: cascade
          args:
            - node
            - --id=$(POD)
            - --host=$(MACHINE)
            - --region=r0
            - --zone=$(ZONE)
            - --dir=/var/lib/cascade/node
            - --listen=0.0.0.0:7016
            - --resp=0.0.0.0:7017
            - --http=0.0.0.0:7018
            - --advertise=$(POD).cascade-node.$(NAMESPACE).svc
            - --control=cascade-control-0.cascade-control:7000,cascade-control-1.cascade-control:7000,cascade-control-2.cascade-control:7000
            - --credentials=/etc/cascade
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}} # Kubernetes 1.35 copies it from the machine.
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: RUNTIME_DIRECTORY, value: /run/cascade}
          ports:
            - {name: cascade, containerPort: 7016}
            - {name: resp, containerPort: 7017}
            - {name: https, containerPort: 7018}
          readinessProbe:
            httpGet: {path: /readyz, port: 7018, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: 7018, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12 # A restart does not help one that is only overloaded.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cascade}
            - {name: note, mountPath: /run/cascade}
            - {name: spool, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/cascade, readOnly: true}
      volumes:
        - {name: note, emptyDir: {medium: Memory, sizeLimit: 16Mi}} # It outlives a killed container. See docs/recovery.md.
        - {name: spool, emptyDir: {}} # For backups and imports that are run in the pod.
        - {name: credentials, secret: {secretName: cascade-node}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
