package control

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/member"
	"github.com/tidemark/tidemark/internal/role/control/observe"
)

// Config is what a control node needs.
type Config struct {
	Name, Dir string
	// Listen is where the node serves, and Advertise how others reach that.
	Listen, Advertise string
	// PeerListen is the embedded etcd's address, and Peers has name=address for
	// every control node. Etcd has the endpoints of an external cluster instead.
	PeerListen string
	Peers      []string
	Etcd       []string
	// Control has the address of every control node, this one included. It is
	// needed where there are several Peers.
	Control []string
	// EtcdCredentials is a folder with the TLS files for an external etcd.
	EtcdCredentials string
	// SecretFile holds the key that seals the plan, where Network has none. All
	// control nodes need the same. Beside Network's key, it opens what it sealed earlier.
	SecretFile string
	Network    *transport.Network
	Open       side.Opener
}

// Run runs a control node until ctx ends, and any switch that is then under way.
func Run(ctx context.Context, config Config) (err error) {
	s := &server{Config: config, secret: config.Network.Secret(), mux: http.NewServeMux()}
	if s.secret == nil {
		s.secret, err = transport.LoadOrCreateSecret(config.SecretFile)
	} else {
		s.secret, err = s.secret.Succeeding(config.SecretFile)
	}
	if err != nil {
		return err
	}
	listener, err := config.Network.Listen(ctx, config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	run := s.runExternal
	if len(config.Etcd) == 0 {
		if run, err = s.embed(); err != nil {
			return err
		}
	}
	observer := observe.New(config.Name)
	s.route(observer)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() { s.outlastSwitch(life); end() })()
	group, groupCtx := errgroup.WithContext(life)
	group.Go(func() error { return run(groupCtx) })
	group.Go(func() error { return config.Network.ServeHTTP(groupCtx, listener, s.mux) })
	group.Go(func() error {
		observer.Run(groupCtx, api.NewClient(config.Network, []string{s.address()}))
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// server is a control node's process. It serves before its node can run, since
// the others must hear from it while it waits for etcd.
type server struct {
	Config
	secret *transport.Secret
	mux    *http.ServeMux
	node   atomic.Pointer[Node]
}

func (s *server) address() string { return cmp.Or(s.Advertise, s.Listen) }

// outlastSwitch waits a while for the attempt under way to end. Both sides may be closed until then, and
// the other nodes may be stopping too. Even one that does not lead is needed, for etcd's majority.
func (s *server) outlastSwitch(ctx context.Context) {
	const patience, readTimeout = 6 * time.Second, time.Second
	node := s.node.Load()
	if node == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := retry.Until(ctx, func() (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		_, _ = node.records.Refresh(ctx) // With no majority, the last state seen has to do.
		pulse, _ := node.records.Pulse(ctx)
		return node.records.Latest().Switch == nil && !pulse.Releasing, nil
	})
	if err != nil {
		slog.Warn("stopping with a switch under way; both sides may stay closed until a control node finishes it")
	}
}

func (s *server) runNode(ctx context.Context, store kv.Store) {
	s.node.Store(NewNode(s.address(), store, s.secret, s.Open))
	s.node.Load().Run(ctx)
}

func (s *server) runExternal(ctx context.Context) error {
	members := new(kv.Members)
	for _, endpoint := range s.Etcd {
		client, err := dialEtcd(ctx, s.Config, endpoint)
		if err != nil {
			return err
		}
		defer client.Close()
		members.Stores = append(members.Stores, storeIn(client))
	}
	s.runNode(ctx, members)
	return nil
}

// embed sets up the embedded etcd, and returns the function that runs it and the node.
func (s *server) embed() (func(context.Context) error, error) {
	m, err := member.New(member.Config{
		Name: s.Name, Dir: filepath.Join(s.Dir, "etcd"), Listen: s.PeerListen, Peers: s.Peers, Control: s.Control, Network: s.Network,
	})
	if err != nil {
		return nil, err
	}
	s.serve(member.RollCall.Name, transport.Node, member.RollCall.Handle(m.AnswerRollCall))
	s.serve(member.Replace.Name, transport.Node, member.Replace.Handle(m.AnswerReplace))
	return func(ctx context.Context) error {
		defer m.Close()
		client, err := m.Start(ctx)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { s.runNode(ctx, storeIn(client)); return nil })
		group.Go(func() error { return m.Wait(ctx) })
		return group.Wait()
	}, nil
}

func (s *server) route(observer *observe.Observer) {
	s.mux.Handle("GET /", s.Network.Allow(observer.Handler(), transport.Node, transport.Operator, transport.Monitor))
	s.mux.HandleFunc("GET "+api.HealthPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	for _, e := range endpoints {
		s.serve(e.name, e.role, func(ctx context.Context, request []byte) ([]byte, error) {
			node := s.node.Load()
			if node == nil {
				return nil, &api.NotLeader{}
			}
			return node.Answer(ctx, e.name, request)
		})
	}
}

func (s *server) serve(name string, role transport.Role, answer api.Handler) {
	s.mux.Handle("POST "+api.PathPrefix+name, s.Network.Allow(api.Compressed(answer), role))
}
