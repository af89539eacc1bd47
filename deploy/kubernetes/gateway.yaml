apiVersion: v1
kind: Service
metadata: {name: cascade-gateway}
spec:
  selector: {app: cascade-gateway}
  ports:
    - {name: resp, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cascade-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cascade-gateway}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: cascade-gateway}
spec:
  replicas: 2
  selector:
    matchLabels: {app: cascade-gateway}
  template:
    metadata:
      labels: {app: cascade-gateway}
    spec:
      terminationGracePeriodSeconds: 20
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: cascade-gateway}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: cascade-gateway}
      containers:
        - name: gateway
          image: cascade
          args:
            - gateway
            - --addr=cascade-node-0.cascade-node:7016,cascade-node-1.cascade-node:7016,cascade-node-2.cascade-node:7016
            - --region=r0
            - --zone=$(ZONE)
            - --max-age=0 # The service spreads a pool over the gateways, and quick reads would miss its own writes.
            - --listen=0.0.0.0:6379
            - --http=0.0.0.0:6380
            - --advertise=cascade-gateway.$(NAMESPACE).svc
            - --credentials=/etc/cascade
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}} # Kubernetes 1.35 copies it from the machine.
          ports:
            - {name: resp, containerPort: 6379}
            - {name: https, containerPort: 6380}
          readinessProbe:
            httpGet: {path: /readyz, port: 6380, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: 6380, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12 # A restart does not help one that is only overloaded.
          lifecycle:
            preStop:
              sleep: {seconds: 5} # Until the service sends it no more connections.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: spool, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/cascade, readOnly: true}
      volumes:
        - {name: spool, emptyDir: {}}
        - {name: credentials, secret: {secretName: cascade-gateway}}
