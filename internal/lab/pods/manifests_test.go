package pods

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// The commands in the pods are those of the manual.
func TestTheManifestsMakeAClusterThatOutlivesARollingUpdate(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	await := func(what string, attempt func() error) {
		t.Helper()
		for err := attempt(); err != nil; err = attempt() {
			if clock.Sleep(ctx, 200*time.Millisecond) != nil {
				t.Fatalf("%s: %v", what, err)
			}
		}
	}
	secrets, pods := auth.Master(filepath.Join(t.TempDir(), "credentials")), readPods(t)
	manual, _ := os.ReadFile("../../../docs/containers.md")
	setUp := strings.Fields(regexp.MustCompile(`(?m)^cascade init.*`).FindString(string(manual)))
	if out, err := exec.CommandContext(ctx, devclustertest.Binary(t), append(setUp[1:], "--dir", string(secrets))...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, p := range pods {
		p.start(t, pods, secrets)
	}
	for _, p := range pods { // The operator may take any time to found the cluster.
		await(p.Name+" is alive", func() error { return p.try(ctx, p.LivenessProbe) })
	}
	follow := func(command string) (string, error) {
		step := regexp.MustCompile(`exec (\S+) -- (cascade ` + command + `.*)`).FindStringSubmatch(string(manual))
		return named(pods, step[1]).exec(ctx, strings.Fields("/usr/local/bin/"+step[2])...)
	}
	node, gateway := named(pods, "cascade-node-0"), named(pods, "cascade-gateway-0")
	if node.try(ctx, node.ReadinessProbe) == nil || gateway.try(ctx, gateway.ReadinessProbe) == nil {
		t.Error("a pod is ready before the cluster is founded")
	}
	for _, p := range pods[:pods[0].of.Spec.Replicas] {
		await(p.Name+" is ready", func() error { return p.try(ctx, p.ReadinessProbe) })
	}
	if _, err := follow("control found"); err != nil {
		t.Fatal(err)
	}
	awaitHealth := func() {
		t.Helper()
		for _, p := range pods {
			await(p.Name+" is ready", func() error { return p.try(ctx, p.ReadinessProbe) })
		}
		await("the cluster is healthy", func() error {
			if out, err := follow("status"); !strings.HasPrefix(out, "Healthy") {
				return errors.Join(err, errors.New(out))
			}
			return nil
		})
	}
	awaitHealth()
	writer := dialService(t, gateway, secrets)
	await("a write", func() error { return writer.Set(ctx, "k", "v", 0).Err() })
	node.checkMemory(t, "1.5 GiB")
	gateway.checkMemory(t, "768 MiB")

	for _, p := range slices.Backward(pods) {
		p.Terminate()
		if err := p.Restart(); err != nil {
			t.Fatal(err)
		}
		await(p.Name+" is ready again", func() error { return p.try(ctx, p.ReadinessProbe) })
	}
	awaitHealth()
	reader := dialService(t, named(pods, "cascade-gateway-1"), secrets)
	await("a read", func() error {
		got, err := reader.Get(ctx, "k").Result()
		if errors.Is(err, redis.Nil) || err == nil && got != "v" {
			t.Fatalf("got %q, %v", got, err)
		}
		return err
	})
}

// dialService checks a gateway's certificate against the name of its service.
func dialService(t *testing.T, gateway *pod, secrets auth.Master) *redis.Client {
	trusted, _ := os.ReadFile(filepath.Join(secrets.Client("read-write"), auth.TrustFile))
	token, _ := os.ReadFile(filepath.Join(secrets.Client("read-write"), auth.TokenFile))
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "cascade-gateway." + namespace + ".svc"}
	config.RootCAs.AppendCertsFromPEM(trusted)
	client := redis.NewClient(&redis.Options{Addr: gateway.addrs[6379], TLSConfig: config, Password: strings.TrimSpace(string(token))})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (p *pod) checkMemory(t *testing.T, want string) {
	if log, _ := os.ReadFile(p.Log); !strings.Contains(string(log), `memory="`+want) {
		t.Errorf("%s has not taken %s from its limit:\n%s", p.Name, want, log)
	}
}

func TestAControlMemberIsNotReadyWhileItsOldAddressMayBeCached(t *testing.T) {
	const cachedSeconds = 30 // By CoreDNS, as kubeadm sets it up.
	if delay := named(readPods(t), "cascade-control-0").ReadinessProbe.InitialDelaySeconds; delay <= cachedSeconds {
		t.Errorf("a rollout may stop the next member after %d s", delay)
	}
}

func TestANodesPodHasATemporaryFolder(t *testing.T) {
	for _, mount := range named(readPods(t), "cascade-node-0").VolumeMounts {
		if mount.MountPath == "/tmp" {
			return
		}
	}
	t.Error("a command in the pod cannot write to /tmp")
}

func named(pods []*pod, name string) *pod {
	return pods[slices.IndexFunc(pods, func(p *pod) bool { return p.Name == name })]
}
