package store

import (
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"go.mongodb.org/mongo-driver/v2/event"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/address"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
	"github.com/tidemark/tidemark/internal/connector/mongo/silence"
	"github.com/tidemark/tidemark/internal/connector/mongo/terms"
)

// MemberPatience is how long a member has to take a connection.
const MemberPatience = time.Second / 2

// Hello is what a server says of itself.
type Hello struct {
	Msg            string `bson:"msg"`
	SetName        string `bson:"setName"`
	MaxWireVersion int    `bson:"maxWireVersion"`
	// These name the members of a replica set, but for hidden ones.
	Me                           string
	Hosts, Passives, Arbiters    []string
	IsWritablePrimary, Secondary bool
	LastWrite                    struct {
		OpTime, MajorityOpTime struct{ TS bson.Timestamp }
	}
	// Settings are for a client of one member or router.
	Settings *options.ClientOptions `bson:"-"`
	// Direct says that the client keeps to one address, whoever answers there.
	Direct bool `bson:"-"`
}

// ClientSettings returns the driver's settings for a URL.
func ClientSettings(url string) *options.ClientOptions {
	settings := options.Client().SetAppName("tidemark").SetMaxConnecting(connecting).ApplyURI(url).
		SetReadPreference(readpref.Primary()).SetReadConcern(readconcern.Local()).SetWriteConcern(call.Durable)
	settings.Timeout = nil // the URL's would end an index build; each call has its context
	return settings
}

// Connect returns a client that follows a replica set's primary, even if the URL holds it to one member.
// Where no other member can be reached by its name, the URL is the only way in, and may be a proxy that follows the primary.
func Connect(ctx context.Context, url string, dialer options.ContextDialer) (*mongo.Client, Hello, error) {
	settings := ClientSettings(url)
	client, server, err := greet(ctx, settings, dialer)
	if err != nil || !server.Direct || !reachesAnother(ctx, dialer, server) {
		return client, server, err
	}
	Discard(ctx, client)
	return greet(ctx, ClientSettings(url).SetDirect(false).SetReplicaSet(server.SetName), memberDialer{dialer: dialer, member: server.Me, address: settings.Hosts[0]})
}

// Discard disconnects a client, even if ctx has ended.
func Discard(ctx context.Context, client *mongo.Client) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), CleanupTimeout)
	defer cancel()
	call.Disconnect(ctx, client)
}

func reachesAnother(ctx context.Context, dialer options.ContextDialer, server Hello) bool {
	ctx, cancel := context.WithTimeout(ctx, MemberPatience)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(server.Hosts), func(host string) bool { return host == server.Me })
	var reached atomic.Bool
	fanout.All(len(others), fanout.NoLimit, func(i int) error {
		conn, err := dialer.DialContext(ctx, "tcp", others[i])
		if err != nil {
			return err
		}
		reached.Store(true)
		cancel()
		return conn.Close()
	})
	return reached.Load()
}

func greet(ctx context.Context, settings *options.ClientOptions, dialer options.ContextDialer) (client *mongo.Client, server Hello, err error) {
	watcher := silence.Watch(settings, dialer)
	single := call.Direct(settings, "").SetDialer(dialer)
	if err := terms.Follow(settings, hasMajority(single)); err != nil {
		return nil, server, err
	}
	var monitor event.CommandMonitor
	if settings.Monitor != nil {
		monitor = *settings.Monitor
	}
	started := monitor.Started
	monitor.Started = func(ctx context.Context, e *event.CommandStartedEvent) {
		if knob.Count(e.CommandName); started != nil {
			started(ctx, e)
		}
	}
	if os.Getenv("THREADS") != "" {
		settings.SetMonitor(&monitor)
	}
	if client, err = mongo.Connect(settings); err != nil {
		return nil, server, err
	}
	if err := client.Database("admin").RunCommand(ctx, Doc("hello", 1)).Decode(&server); err != nil {
		Discard(ctx, client)
		return nil, server, err
	}
	server.Direct = settings.Direct != nil && *settings.Direct
	if server.Settings = single; server.SetName == "" {
		watcher.Compare(routers.ReachesShards(server.Settings))
	} else {
		watcher.Admit(inItsSet(server.Settings))
	}
	return client, server, nil
}

// inItsSet keeps from the driver a member that runs alone, as for maintenance. It would forget that one, and only another member could tell of it again.
func inItsSet(settings *options.ClientOptions) silence.Test {
	return func(ctx context.Context, address string) error {
		member, err := HelloAt(ctx, settings, address)
		if err == nil && member.SetName == "" {
			return fmt.Errorf("%s runs outside its replica set", address)
		}
		return err
	}
}

// hasMajority is the test that a majority stores a server's write.
func hasMajority(settings *options.ClientOptions) silence.Test {
	return func(ctx context.Context, address string) error {
		return call.Visit(settings, address, func(admin *mongo.Database) error {
			_, err := Durably(ctx, admin, oplogNote())
			return err
		})
	}
}

// HelloAt asks one server. That needs no login.
func HelloAt(ctx context.Context, settings *options.ClientOptions, address string) (server Hello, err error) {
	nameless := call.Direct(settings, address)
	nameless.Auth = nil
	err = call.Visit(nameless, address, func(admin *mongo.Database) error { return admin.RunCommand(ctx, Doc("hello", 1)).Decode(&server) })
	return server, err
}

// memberDialer reaches one member at the URL's address, which may be a tunnel to it, and not at the name that its set has for it.
type memberDialer struct {
	dialer          options.ContextDialer
	member, address string
}

func (d memberDialer) DialContext(ctx context.Context, network, name string) (net.Conn, error) {
	if address.Address(name).Canonicalize() == address.Address(d.member).Canonicalize() {
		network, name = address.Address(d.address).Network(), address.Address(d.address).String()
	}
	return d.dialer.DialContext(ctx, network, name)
}
