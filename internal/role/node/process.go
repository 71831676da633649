// Package node is what every node's process does, whatever its role: it claims
// its directory, sets up its log and its garbage collector, and serves a debug port.
//
// A node's directory holds node.pid, on which the process keeps a lock, and
// data/, which is all that the role stores.
package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"runtime"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
)

// Role is what a node does.
type Role string

// The roles.
const (
	Control       Role = "control"
	Worker        Role = "worker"
	Gateway       Role = "gateway"
	SourcePrimary Role = "source-primary"
	SourceStorage Role = "source-storage"
	Target        Role = "target"
)

// Process is the settings that all roles share. All but Role may be empty.
type Process struct {
	Role        Role
	Name        string
	Dir         string
	LogFile     string
	LogJSON     bool
	DebugListen string
}

// DataDir is where the role of the node in dir keeps its data.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// Network loads the credentials in a directory, or takes the token if that is empty.
func Network(credentials, token string) (*transport.Network, error) {
	if credentials == "" {
		return transport.WithToken(token), nil
	}
	return transport.Load(credentials)
}

var errUnguarded = errors.New("a node with neither credentials nor a token would serve every user of the machine; give it --credentials, " +
	"or the cluster's token in " + transport.TokenVariable + " or --token-file. For a new cluster, any long random text will do as the token")

// Run sets the process up, and runs its role until that fails or ctx ends.
func (p Process) Run(ctx context.Context, network *transport.Network, role func(context.Context) error) error {
	if network.TLS() == nil && network.Token() == "" {
		return errUnguarded
	}
	if p.Dir != "" {
		lock, err := Lock(p.Dir)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if err := p.openLog(); err != nil {
		return err
	}
	sockets, err := p.reserve(network)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(sockets) // They end with the process.
	defer runtime.KeepAlive(p.tuneCollector())
	group, ctx := errgroup.WithContext(ctx)
	if p.DebugListen != "" {
		listener, err := network.Listen(ctx, p.DebugListen)
		if err != nil {
			return err
		}
		group.Go(func() error { return network.ServeHTTP(ctx, listener, debugHandler(network)) })
	}
	slog.Info("starting", "role", p.Role, "pid", os.Getpid())
	group.Go(func() error { return role(ctx) })
	return group.Wait()
}

// openLog moves standard error itself, so that the file also gets what
// libraries and the runtime write there.
func (p Process) openLog() error {
	options := &slog.HandlerOptions{ReplaceAttr: withholdData}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if p.LogJSON {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	slog.SetDefault(slog.New(handler).With("node", p.Name))
	if p.LogFile == "" {
		return nil
	}
	file, err := OpenLog(p.LogFile)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Dup2(int(file.Fd()), unix.Stderr)
}

func withholdData(_ []string, attr slog.Attr) slog.Attr {
	if err, ok := attr.Value.Any().(error); ok {
		return slog.String(attr.Key, private.Withhold(err))
	}
	return attr
}

// OpenLog opens a log file for appending.
func OpenLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

func debugHandler(network *transport.Network) http.Handler {
	guarded := http.NewServeMux()
	guarded.HandleFunc("/debug/pprof/", pprof.Index)
	guarded.HandleFunc("/debug/pprof/profile", pprof.Profile)
	guarded.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux := http.NewServeMux()
	mux.Handle("/", network.Allow(guarded, transport.Node, transport.Operator))
	mux.Handle("/metrics", network.Allow(promhttp.Handler(), transport.Node, transport.Operator, transport.Monitor))
	mux.HandleFunc(api.HealthPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	return mux
}
