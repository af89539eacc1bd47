package auth_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/link"
)

const patience = 30 * time.Second

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, what string, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%s gave %v, want %q", what, err, want)
	}
}

var eventually = wait.Poll{Every: 20 * time.Millisecond, For: patience}.Until

func start(t *testing.T, o devcluster.Options) *devcluster.Cluster {
	t.Parallel()
	o.Nodes, o.Shards = 4, 2
	return devclustertest.Start(t, o)
}

func dial(t *testing.T, c *devcluster.Cluster, credentials string) *cascade.Client {
	t.Helper()
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{Credentials: credentials})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// stockTLS is what any client does when it is given only ca.crt: it checks the
// address that it dialled.
func stockTLS(t *testing.T, dir string) *tls.Config {
	config := authtest.Load(t, dir).DialTLS(auth.Node)
	return &tls.Config{RootCAs: config.RootCAs, Certificates: config.Certificates}
}

func dialRedis(t *testing.T, addr string, config *tls.Config, token string) *redis.Conn {
	client := redis.NewClient(&redis.Options{Addr: addr, TLSConfig: config, Password: token, MaxRetries: -1})
	t.Cleanup(func() { client.Close() })
	return client.Conn() // One connection, which is never replaced.
}

// fetch takes headers as names and values in turn.
func fetch(t *testing.T, config *tls.Config, method, url string, headers ...string) (*http.Response, string, error) {
	r, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	must(t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = r.Header.Get("Host")
	response, err := (&http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(r)
	if err != nil {
		return &http.Response{}, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, string(body), err
}

func run(t *testing.T, args ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if out, err := exec.CommandContext(ctx, devclustertest.Binary(t), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func peerAddr(c *devcluster.Cluster) string {
	_, rest, _ := strings.Cut(strings.Join(c.Controls[0].Argv, " "), "--peer-listen ")
	return strings.Fields(rest)[0]
}

func TestServersRefuseToListenWidelyWithoutCredentials(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"node", "--listen", "0.0.0.0:0"}, {"node", "--resp", ":0"}, {"node", "--http", "[::]:0"},
		{"control", "--nodes", "3", "--listen", "0.0.0.0:0"}, {"control", "--nodes", "3", "--peer-listen", "0.0.0.0:0"},
		{"up", "--bind", "0.0.0.0", "--advertise", "localhost"},
	} {
		dir := filepath.Join(t.TempDir(), "data")
		expect(t, fmt.Sprint(args), run(t, append(args, "--dir", dir)...), "cascade init")
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%v made its folder", args)
		}
	}
}

func TestEachTokenHasItsRights(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	ctx, readOnly := t.Context(), c.Master.Client("read-only")
	_, err := dial(t, c, c.ClientCredentials()).Put(ctx, "k", []byte("v"))
	must(t, err)
	if _, err := dial(t, c, readOnly).Put(ctx, "k", nil); !errors.Is(err, cascade.ErrNoPerm) {
		t.Errorf("a read-only write gave %v", err)
	}
	forged := t.TempDir()
	must(t, os.CopyFS(forged, os.DirFS(readOnly)))
	must(t, os.WriteFile(filepath.Join(forged, auth.TokenFile), []byte("guess"), 0o600))
	for _, dir := range []string{"", forged, authtest.Init(t).Client("admin")} {
		if _, err := cascade.Dial(ctx, c.Addr(), cascade.Options{Credentials: dir}); !errors.Is(err, cascade.ErrNoAuth) {
			t.Errorf("dialling with %q gave %v", dir, err)
		}
	}
	must(t, run(t, "get", "k", "--addr", c.Addr(), "--credentials", readOnly))
	expect(t, "put", run(t, "put", "k", "x", "--addr", c.Addr(), "--credentials", readOnly), "NOPERM")
	expect(t, "status", run(t, "status", "--addr", c.Addr(), "--credentials", ""), "NOAUTH")

	config, reader, writer := stockTLS(t, readOnly), authtest.Load(t, readOnly).Token(), authtest.Load(t, c.ClientCredentials()).Token()
	for _, n := range c.Nodes { // Most of them forward a write.
		must(t, dialRedis(t, n.RESP, config, writer).Set(ctx, "k", "v", 0).Err())
		conn := dialRedis(t, n.RESP, config, reader)
		for _, write := range [][]any{{"SET", "k", "x"}, {"DEL", "k"}, {"INCR", "n"}, {"MSET", "k", "x"}, {"EXPIRE", "k", 0}, {"CS.SET", "k", "x"}, {"CS.DEL", "k"}} {
			expect(t, fmt.Sprint(write), conn.Do(ctx, write...).Err(), "NOPERM")
		}
		if got, err := conn.Get(ctx, "k").Result(); got != "v" {
			t.Errorf("read %q and %v", got, err)
		}
	}
	expect(t, "no token", dialRedis(t, c.Nodes[0].RESP, config, "").Get(ctx, "k").Err(), "NOAUTH")
	expect(t, "a wrong token", dialRedis(t, c.Nodes[0].RESP, config, "guess").Get(ctx, "k").Err(), "NOAUTH")
	expect(t, "no TLS", dialRedis(t, c.Nodes[0].RESP, nil, "").Get(ctx, "k").Err(), "")
	checkHTTP(t, c.Nodes[0].URL, config, reader)

	for _, p := range c.Processes() {
		log, err := os.ReadFile(p.Log)
		must(t, err)
		if text := string(log) + fmt.Sprint(p.Argv); strings.Contains(text, reader) || strings.Contains(text, writer) || strings.Contains(text, "guess") {
			t.Errorf("%s shows a token", p.Name)
		}
	}
}

func checkHTTP(t *testing.T, url string, config *tls.Config, token string) {
	for path, want := range map[string]int{"/": 401, "/metrics": 401, "/no/such/page": 401, "/healthz/../metrics": 401, "/healthz": 200, "/readyz": 200} {
		response, body, err := fetch(t, config, "GET", url+path, "Authorization", "Bearer guess")
		if response.StatusCode != want || body != "" && !strings.HasPrefix(body, "NOAUTH") {
			t.Errorf("%s without a token gave %d %q %v", path, response.StatusCode, body, err)
		}
	}
	_, bearer, err := fetch(t, config, "GET", url+"/metrics", "Authorization", "Bearer "+token)
	must(t, err)
	_, basic, err := fetch(t, config, "GET", strings.Replace(url, "//", "//me:"+token+"@", 1)+"/metrics")
	must(t, err)
	if !strings.Contains(bearer, "cascade_") || !strings.Contains(basic, "cascade_") {
		t.Errorf("a token got %.80q and %.80q", bearer, basic)
	}
}

func askStore(t *testing.T, c *devcluster.Cluster, dir string) error {
	store, err := control.Dial(control.Options{Endpoints: c.ControlAddrs, Credentials: authtest.Load(t, dir)})
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = store.Cluster(t.Context())
	return err
}

// impostor is another cluster's node that trusts this cluster, so that only this
// cluster's checks stand in its way.
func impostor(t *testing.T, c *devcluster.Cluster, role auth.Role) string {
	dir := authtest.Init(t).Server(role)
	trust := authtest.Load(t, dir).Trusted() + "\n" + c.Credentials.Trusted()
	must(t, os.WriteFile(filepath.Join(dir, auth.TrustFile), []byte(trust), 0o600))
	return dir
}

func TestOnlyTheClustersServersGetIn(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	own, foreign, admin := c.Master.Server(auth.Node), impostor(t, c, auth.Node), c.Master.Client("admin")
	must(t, askStore(t, c, own))
	for _, dir := range []string{"", admin, foreign} {
		expect(t, "the store, with "+dir, askStore(t, c, dir), "")
	}
	_, _, err := link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: authtest.Load(t, foreign)})
	expect(t, "a foreign node", err, "NOAUTH")

	member := c.Master.Server(auth.Control)
	for _, dir := range []string{member, own, admin, foreign, impostor(t, c, auth.Control)} {
		for addr, allowed := range map[string]bool{c.ControlAddrs[0]: dir == member || dir == own, peerAddr(c): dir == member} {
			response, _, err := fetch(t, authtest.Load(t, dir).DialTLS(auth.Control), "GET", "https://"+addr+"/version")
			if (response.StatusCode == http.StatusOK) != allowed {
				t.Errorf("%s with %s gave %d, %v", addr, dir, response.StatusCode, err)
			}
		}
	}
	must(t, run(t, "recover", "--control", c.ControlAddrs[0], "--credentials", own))

	follower := c.Nodes[3] // With its own, an emptied node catches up.
	follower.Kill()
	must(t, errors.Join(os.RemoveAll(follower.Dir), follower.Restart()))
	devclustertest.WaitReady(t, c)
}

func TestARevokedTokenStopsOnOpenConnections(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	ctx, kept, moving := t.Context(), t.TempDir(), t.TempDir()
	must(t, errors.Join(os.CopyFS(kept, os.DirFS(c.ClientCredentials())), os.CopyFS(moving, os.DirFS(kept))))
	old, moved := dial(t, c, kept), dial(t, c, moving)
	conn := dialRedis(t, c.Nodes[0].RESP, stockTLS(t, kept), authtest.Load(t, kept).Token())
	_, err := old.Get(ctx, "k")
	must(t, errors.Join(err, conn.Ping(ctx).Err()))

	must(t, run(t, "token", "add", "next", "--access", "read-write", "--dir", string(c.Master)))
	next := authtest.Load(t, c.Master.Client("next"))
	for _, n := range c.Nodes {
		eventually(t, "the new token works", func() bool { return dialRedis(t, n.RESP, stockTLS(t, kept), next.Token()).Ping(ctx).Err() == nil })
	}
	stop := keepWriting(t, moved)
	must(t, os.WriteFile(filepath.Join(moving, auth.TokenFile), []byte(next.Token()), 0o600))
	must(t, run(t, "token", "revoke", "read-write", "--dir", string(c.Master)))
	eventually(t, "the Go client is refused", func() bool { _, err := old.Get(ctx, "k"); return errors.Is(err, cascade.ErrNoAuth) })
	eventually(t, "the Redis client is refused", func() bool { return strings.HasPrefix(fmt.Sprint(conn.Get(ctx, "k").Err()), "NOAUTH") })
	stop()
}

// keepWriting fails the test if a write fails, is lost or is applied twice.
func keepWriting(t *testing.T, client *cascade.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for want, last := int64(1), false; !last; want++ {
			last = ctx.Err() != nil
			if got, _, err := client.Increment(context.WithoutCancel(ctx), "counter", 1); got != want || err != nil {
				t.Errorf("write %d gave %d, %v", want, got, err)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

func logged(p *devcluster.Process, text string) int {
	log, _ := os.ReadFile(p.Log)
	return strings.Count(string(log), text)
}

func TestTheAuthorityIsReplacedUnderLoad(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true, Controls: 3})
	stolen := t.TempDir()
	must(t, os.CopyFS(stolen, os.DirFS(c.Master.Server(auth.Node))))
	held, _, err := link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: authtest.Load(t, stolen)})
	must(t, err)
	defer held.Close()
	stop := keepWriting(t, dial(t, c, c.ClientCredentials()))
	for i, step := range []string{"new-authority", "renew", "retire"} {
		must(t, run(t, "cert", step, "--dir", string(c.Master)))
		for _, p := range c.Processes() {
			eventually(t, p.Name+" adopts "+step, func() bool { return logged(p, "adopted new credentials") > i })
		}
		for _, p := range c.Controls { // The first and last steps change whom to trust.
			eventually(t, p.Name+" restarts", func() bool { return logged(p, "restarting the control store") > i/2 })
		}
		eventually(t, "the store answers", func() bool { return askStore(t, c, c.Credentials.Dir()) == nil })
	}
	defer time.AfterFunc(patience, func() { t.Error("a connection outlived its authority"); held.Close() }).Stop()
	_, err = held.ReadFrame()
	expect(t, "the old connection", err, "")
	trust := authtest.Load(t, stolen).Trusted() + "\n" + authtest.Load(t, c.Credentials.Dir()).Trusted()
	must(t, os.WriteFile(filepath.Join(stolen, auth.TrustFile), []byte(trust), 0o600))
	expect(t, "the old certificate", askStore(t, c, stolen), "")

	for _, n := range c.Nodes {
		if logged(n.Process, "connection closed")+logged(n.Process, "closed its connection") > 0 {
			t.Errorf("%s took a peer for dead", n.ID)
		}
	}
	client := dial(t, c, c.ClientCredentials())
	at, err := client.Locate(t.Context(), client.ShardOf("counter"))
	must(t, err)
	c.Node(at.Primary).Kill() // A failover needs new connections, and the store.
	stop()
}

func TestAWebPageCannotUseAnOpenCluster(t *testing.T) {
	c := start(t, devcluster.Options{})
	node, store, page := c.Nodes[0], "http://"+c.ControlAddrs[0], "https://page.example"
	for _, try := range [][]string{
		{"POST", "http://" + node.Addr}, {"POST", "http://" + node.RESP}, {"POST", "https://" + node.RESP},
		{"GET", node.URL + "/metrics", "Host", "page.example"},
		{"GET", node.URL + "/metrics", "Host", "localhost.page.example:80"},
		{"GET", node.URL + "/metrics", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "script"},
		{"POST", node.URL + "/", "Origin", page},
		{"POST", store + "/v3/kv/put", "Origin", page}, {"POST", store + "/etcdserverpb.KV/Put", "Content-Type", "application/grpc"},
		{"GET", store + "/metrics", "Host", "page.example"},
		{"GET", "http://" + peerAddr(c) + "/members"}, {"GET", "https://" + peerAddr(c) + "/members"},
	} {
		if response, body, _ := fetch(t, nil, try[0], try[1], try[2:]...); response.StatusCode/100 == 2 {
			t.Errorf("%v was answered: %.80q", try, body)
		}
	}
	for _, url := range []string{node.URL + "/metrics", store + "/metrics"} {
		response, _, err := fetch(t, nil, "GET", url, "Host", "localhost", "Origin", page)
		if response.StatusCode != http.StatusOK || response.Header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s gave %d %v, %v", url, response.StatusCode, response.Header, err)
		}
	}
	// The body is what a page chooses.
	if response, err := http.Post("http://"+node.RESP, "text/plain", strings.NewReader("\r\nSET k v\r\n")); err == nil {
		response.Body.Close()
	}
	if item, err := dial(t, c, "").Get(t.Context(), "k", cascade.MaxAge(0)); err != nil || item.Version != 0 {
		t.Errorf("a page wrote version %d, %v", item.Version, err)
	}
}

func TestAnOpenClusterCanBeMadeSecure(t *testing.T) {
	open := start(t, devcluster.Options{Controls: 3})
	_, err := dial(t, open, "").Put(t.Context(), "k", []byte("v"))
	must(t, err)
	open.Stop()
	devclustertest.Start(t, devcluster.Options{Dir: open.Dir, Secure: true}).Stop()
	c := devclustertest.Start(t, devcluster.Options{Dir: open.Dir})
	_, err = cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	expect(t, "a later start without the option", err, "NOAUTH")
	if item, err := dial(t, c, c.ClientCredentials()).Get(t.Context(), "k"); string(item.Value) != "v" {
		t.Errorf("read %q and %v", item.Value, err)
	}
}
