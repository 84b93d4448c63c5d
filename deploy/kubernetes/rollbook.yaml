# Three hosts of four workers. deploy/README.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: rollbook-hosts
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # No host is ready until it has reached the others.
  selector: {app: rollbook}
---
# For agents and the trainer. It forwards packets, so workers see each client's own connection.
apiVersion: v1
kind: Service
metadata:
  name: rollbook
spec:
  selector: {app: rollbook}
  ports:
    - {name: w0, port: 8400}
    - {name: w1, port: 8401}
    - {name: w2, port: 8402}
    - {name: w3, port: 8403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rollbook
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: rollbook}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rollbook
spec:
  serviceName: rollbook-hosts
  replicas: 3
  podManagementPolicy: Parallel  # A first start needs all three.
  selector:
    matchLabels: {app: rollbook}
  template:
    metadata:
      labels:
        app: rollbook
        sidecar.istio.io/inject: "false"  # A sidecar is a proxy, and may hide disconnects.
      annotations:
        linkerd.io/inject: disabled
    spec:
      terminationGracePeriodSeconds: 130  # `notice_s` + `drain_s` + 70.
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:  # Two copies on one machine would fail together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: rollbook}
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: rollbook  # Your build of the Dockerfile beside this.
          args: [node, --config, /etc/rollbook/rollbook.toml]
          env:
            - {name: ROLLBOOK_CONFIG, value: /etc/rollbook/rollbook.toml}
          envFrom:
            - secretRef: {name: rollbook-archive, optional: true}  # The bucket's AWS_ variables.
          ports:
            - {name: w0, containerPort: 8400}
            - {name: w1, containerPort: 8401}
            - {name: w2, containerPort: 8402}
            - {name: w3, containerPort: 8403}
          # It passes only once this host's copies have caught up, which paces a rolling update.
          # It never gives up, and there is no liveness probe: the node restarts its own processes.
          startupProbe:
            httpGet: {path: /healthz, port: w0, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1000000000
          # From then on the pod gets calls whenever it can serve, even if another's loss has stalled a shard.
          readinessProbe:
            httpGet: {path: /readyz, port: w0, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            # A pod that uses more than it requests is evicted first, with no grace. And under cgroup v2, one
            # process that runs out of memory takes the whole pod, unless the kubelet has `singleProcessOOMKill`.
            requests: {cpu: "5", memory: 20Gi}
            limits: {memory: 20Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/rollbook, readOnly: true}
            - {name: data, mountPath: /var/lib/rollbook}
      volumes:
        - name: config
          secret:
            secretName: rollbook
            defaultMode: 288  # 0440
            items:
              - {key: rollbook.toml, path: rollbook.toml}
              - {key: ca.pem, path: rollbook-tls/ca.pem}
              - {key: cert.pem, path: rollbook-tls/cert.pem}
              - {key: key.pem, path: rollbook-tls/key.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
