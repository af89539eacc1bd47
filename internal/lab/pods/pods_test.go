// Package pods tests the Kubernetes manifests without Kubernetes. Each pod becomes a process on loopback.
package pods

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
	"sigs.k8s.io/yaml"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/sys/machine/machinetest"
)

const namespace = "cascade"

// workload has the fields of a StatefulSet or a Deployment that decide what runs.
type workload struct {
	Metadata struct{ Name string }
	Spec     struct {
		ServiceName string
		Replicas    int
		Template    struct {
			Spec struct {
				Containers []container
				Volumes    []volume
			}
		}
	}
}

type volume struct {
	Name   string
	Secret struct{ SecretName string }
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	Ports                         []struct{ ContainerPort int }
	VolumeMounts                  []struct{ Name, MountPath string }
	Resources                     struct{ Limits struct{ Memory string } }
	ReadinessProbe, LivenessProbe *probe
}

type probe struct {
	InitialDelaySeconds int

	Exec    struct{ Command []string }
	HTTPGet struct {
		Scheme, Path string
		Port         int
	}
}

type pod struct {
	*devcluster.Process
	container
	of    *workload
	addrs map[int]string    // By the container's port.
	local *strings.Replacer // Puts this machine's addresses and folders in place of the pod's.
}

func readPods(t *testing.T) (pods []*pod) {
	files, _ := filepath.Glob("../../../deploy/kubernetes/*.yaml")
	for _, file := range files {
		text, err := os.ReadFile(file)
		for document := range strings.SplitSeq(string(text), "\n---\n") {
			w := new(workload)
			if err := errors.Join(err, yaml.Unmarshal([]byte(document), w)); err != nil {
				t.Fatalf("%s: %v", file, err)
			}
			for i := range w.Spec.Replicas {
				p := &pod{container: w.Spec.Template.Spec.Containers[0], of: w, addrs: map[int]string{}}
				p.Process = &devcluster.Process{Name: fmt.Sprint(w.Metadata.Name, "-", i), Log: filepath.Join(t.TempDir(), "log")}
				for _, port := range p.Ports {
					p.addrs[port.ContainerPort] = devclustertest.FreeAddr(t)
				}
				pods = append(pods, p)
			}
		}
	}
	return pods
}

// start does the work of the kubelet and of the name service.
func (p *pod) start(t *testing.T, all []*pod, secrets auth.Master) {
	binary := devclustertest.Binary(t)
	pairs := []string{"/usr/local/bin/cascade", binary, fmt.Sprintf("%s.%s.%s.svc", p.Name, p.of.Spec.ServiceName, namespace), "127.0.0.1"}
	for _, other := range all {
		for port, addr := range other.addrs {
			pairs = append(pairs, fmt.Sprintf("%s.%s:%d", other.Name, other.of.Spec.ServiceName, port), strings.Replace(addr, "127.0.0.1", "localhost", 1))
		}
	}
	for port, addr := range p.addrs {
		pairs = append(pairs, fmt.Sprint("0.0.0.0:", port), addr, fmt.Sprint("127.0.0.1:", port), addr)
	}
	for _, mount := range p.VolumeMounts {
		dir, volumes := t.TempDir(), p.of.Spec.Template.Spec.Volumes
		if i := slices.IndexFunc(volumes, func(v volume) bool { return v.Name == mount.Name && v.Secret.SecretName != "" }); i >= 0 {
			dir = secrets.Server(auth.Role(strings.TrimPrefix(volumes[i].Secret.SecretName, "cascade-")))
		}
		pairs = append(pairs, mount.MountPath, dir)
	}
	p.local = strings.NewReplacer(pairs...)

	limit, err := humanize.ParseBytes(p.Resources.Limits.Memory)
	if err != nil {
		t.Fatalf("%s has no limit on memory: %v", p.Name, err)
	}
	cgroups := machinetest.Root(t, "0::/\n", machinetest.Version2, map[string]string{"memory.max": fmt.Sprint(limit)})
	p.Argv = []string{"env", machine.RootVariable + "=" + cgroups}
	fields := map[string]string{"metadata.name": p.Name, "metadata.namespace": namespace, "spec.nodeName": "under-" + p.Name}
	fields["metadata.labels['topology.kubernetes.io/zone']"] = fmt.Sprint("zone-", p.Name[len(p.Name)-1]%3)
	var variables []string
	for _, v := range p.Env {
		value := v.Value + fields[v.ValueFrom.FieldRef.FieldPath]
		variables, p.Argv = append(variables, "$("+v.Name+")", value), append(p.Argv, v.Name+"="+p.local.Replace(value))
	}
	p.Argv = append(p.Argv, binary)
	for _, arg := range p.Args {
		p.Argv = append(p.Argv, p.local.Replace(strings.NewReplacer(variables...).Replace(arg)))
	}
	if line := strings.Join(p.Argv, " "); strings.Contains(line, "0.0.0.0") || strings.Contains(line, ".cascade-") || strings.Contains(line, "$(") {
		t.Fatalf("%s names a port, a pod or a variable that the manifests lack: %s", p.Name, line)
	}
	if err := p.Restart(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := p.Crash(); err != nil {
			t.Error(err)
		}
		if p.Kill(); t.Failed() {
			t.Logf("the log of %s ends with:\n%s", p.Name, p.LogTail())
		}
	})
}

// exec is "kubectl exec".
func (p *pod) exec(ctx context.Context, command ...string) (string, error) {
	var argv []string
	for _, word := range command {
		argv = append(argv, p.local.Replace(word))
	}
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

// try runs a probe as the kubelet does, with no token and no check of the certificate.
func (p *pod) try(ctx context.Context, probe *probe) error {
	if probe == nil {
		return nil
	}
	if probe.Exec.Command != nil {
		_, err := p.exec(ctx, probe.Exec.Command...)
		return err
	}
	get := probe.HTTPGet
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, get.Scheme+"://"+p.addrs[get.Port]+get.Path, nil)
	if err != nil {
		return err
	}
	kubelet := http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	reply, err := kubelet.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return errors.New(reply.Status)
	}
	return nil
}
