package rowstore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/storage"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Scheme is the scheme of a row store's URL.
const Scheme = "rowstore"

// URL returns the URL of the row store whose primary has these replicas.
func URL(primaries []string) string { return Scheme + "://" + strings.Join(primaries, ",") }

// Store is an open row store.
type Store struct {
	config   side.Config
	network  *transport.Network
	topology layout.Topology
	primary  *wire.Primary
	storage  wire.Groups
	scanner  *storage.Scanner
	// readStatus gives the application's reads their positions.
	readStatus *wire.SharedStatus

	catalog atomic.Pointer[catalog]
	// refreshing is held while the catalog is being fetched.
	refreshing chansync.Lock
	// released is the last log index that a Log has let go of.
	released atomic.Uint64
	// scanEpoch is the log's epoch when a scan last asked the primary.
	scanEpoch atomic.Uint64
	// fetchAt is the view that the primary last wanted rows from. While it is nil, the primary reads them.
	fetchAt atomic.Pointer[rowpb.Point]
	written written

	life       context.Context
	close      context.CancelFunc
	background sync.WaitGroup
}

var _ interface {
	side.SourceStore
	side.TableCreator
	side.Scrubber
	side.Pinger
	side.Grouped
	side.Placer
	side.Versioned
	side.Witnessed
} = (*Store)(nil)

// Open asks the primary for the store's nodes and tables.
func Open(ctx context.Context, network *transport.Network, config side.Config) (*Store, error) {
	primaries, err := parseURL(config.URL)
	if err != nil {
		return nil, err
	}
	s := &Store{config: config, network: network, primary: wire.NewPrimary(network, primaries), refreshing: chansync.NewLock()}
	s.primary.Witness = config.WitnessOf(s)
	reply, tables, err := s.readCatalog(ctx)
	if err != nil {
		return nil, fmt.Errorf("reaching the row store at %s: %w", config.URL, err)
	}
	s.topology = layout.Topology{Primaries: primaries, Storage: reply.Storage, Copies: int(reply.Copies)}
	if s.storage, err = wire.DialGroups(network, s.topology); err != nil {
		return nil, err
	}
	s.scanner = storage.NewScanner(s.storage)
	s.readStatus = s.primary.Paced(max(time.Duration(len(s.storage))*statusGapPerGroup, time.Millisecond))
	s.setCatalog(new(catalog), reply, tables)
	s.life, s.close = context.WithCancel(context.Background())
	s.background.Go(s.sendReleases)
	return s, nil
}

func parseURL(url string) ([]string, error) {
	primaries, ok := transport.Addresses(Scheme, url)
	if !ok {
		return nil, fmt.Errorf("a row store's URL is %s://HOST:PORT[,HOST:PORT,HOST:PORT], naming the primary's replicas", Scheme)
	}
	return primaries, nil
}

// Close ends the store's logs. It leaves the network's connections open.
func (s *Store) Close() {
	s.close()
	s.scanner.Close()
	s.background.Wait()
}

// Layout returns one shard with one lane: the primary takes each stream of the
// other side whole.
func (s *Store) Layout() side.Layout {
	return side.Layout{Shards: 1, Lanes: 1, Nodes: len(s.storage), Sliced: true, Keyed: true}
}

func checkShard(shard int) error {
	if shard != 0 {
		return fmt.Errorf("the row store has one shard and one stream, numbered 0, and not %d", shard)
	}
	return nil
}

// Ping returns once the primary has answered, and every storage group has caught up with it.
func (s *Store) Ping(ctx context.Context) error {
	view, err := s.view(ctx)
	if err != nil {
		return err
	}
	return s.eachGroup(ctx, func(ctx context.Context, group int) error {
		_, err := s.measure(ctx, group, &rowpb.MeasureRequest{View: view})
		return err
	})
}

// view returns the view of a linearizable read that starts now.
func (s *Store) view(ctx context.Context) (*rowpb.View, error) {
	status, err := s.primary.Status(ctx)
	return &rowpb.View{At: status.GetHead()}, err
}

func (s *Store) eachGroup(ctx context.Context, do func(ctx context.Context, group int) error) error {
	return fanout.Run(ctx, len(s.storage), fanout.NoLimit, do)
}

// command runs a command that does no harm if it is repeated, and returns its log index.
func (s *Store) command(ctx context.Context, request *rowpb.CommandRequest) (uint64, error) {
	request.Migration = s.config.Migration
	reply, err := wire.Ask(ctx, s.primary, rowpb.PrimaryClient.Command, request)
	return reply.GetIndex(), err
}
