package mongo

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/side"
)

const (
	// routerTimeout is how long a mongos may take to answer before it counts as unreachable.
	routerTimeout = 5 * time.Second
	// openingTimeout is how long the opening of the side waits for a mongos.
	openingTimeout = time.Second
	// routerSilence is how long a mongos must have been silent to count as gone.
	// Each reports to the config servers every ten seconds.
	routerSilence = time.Minute
)

// router is one mongos. Each caches its users' rights for 30 seconds.
type router struct {
	address string
	client  *mongo.Client
}

func (r router) admin() *mongo.Database { return r.client.Database("admin") }

func (s *Side) connectRouters(settings *options.ClientOptions) error {
	for _, address := range settings.Hosts {
		direct := options.Client().SetHosts([]string{address}).SetDirect(true).SetMinPoolSize(2)
		direct.Auth, direct.TLSConfig, direct.AppName = settings.Auth, settings.TLSConfig, settings.AppName
		client, err := mongo.Connect(direct)
		if err != nil {
			return err
		}
		s.routers = append(s.routers, router{address: address, client: client})
	}
	return nil
}

// askRouters calls every router, whatever becomes of the others, and lists those that fail.
func (s *Side) askRouters(ctx context.Context, ask func(ctx context.Context, i int) error) []side.Problem {
	ctx, cancel := context.WithTimeout(ctx, routerTimeout)
	defer cancel()
	problems := make([]side.Problem, len(s.routers))
	var asking sync.WaitGroup
	for i, r := range s.routers {
		asking.Go(func() {
			if err := ask(ctx, i); err != nil {
				problems[i].Text = fmt.Sprintf("mongos %s cannot be told of the fence: %v", r.address, err)
				problems[i].Fix = "start it, or make it reachable"
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(problems, func(p side.Problem) bool { return p.Text == "" })
}

// refreshRouters makes every router forget the rights that it has cached.
func (s *Side) refreshRouters(ctx context.Context) error {
	return refusal(s.askRouters(ctx, func(ctx context.Context, i int) error {
		return s.routers[i].admin().RunCommand(ctx, doc("invalidateUserCache", 1)).Err()
	}))
}

// reopenRouters is refreshRouters after a grant. A router that misses it only
// refuses the application until its cache expires, so none can hold up the rest.
func (s *Side) reopenRouters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	if err := s.refreshRouters(ctx); err != nil {
		slog.Warn("a mongos may refuse the application for up to 30 seconds", "error", err)
	}
}

// routerProblems lists the running routers that the fence would not reach.
func (s *Side) routerProblems(ctx context.Context) ([]side.Problem, error) {
	if !s.sharded() {
		return nil, nil
	}
	names := make([]string, len(s.routers))
	problems := s.askRouters(ctx, func(ctx context.Context, i int) error {
		ops, err := currentOps(ctx, s.routers[i].admin(), true, doc("active", true))
		if len(ops) > 0 { // the question itself is one
			names[i] = ops[0].Host
		}
		return err
	})
	if len(problems) > 0 {
		return problems, nil
	}
	recent := doc("$gt", []any{"$ping", doc("$subtract", []any{"$$NOW", routerSilence.Milliseconds()})})
	found, err := s.client.Database("config").Collection("mongos").Find(ctx, doc("_id", doc("$nin", names), "$expr", recent))
	unlisted, err := all[struct {
		Name string `bson:"_id"`
	}](ctx, found, err)
	for _, r := range unlisted {
		problems = append(problems, side.Problem{
			Text: fmt.Sprintf("mongos %s is not in the URL, so the fence would not reach it", r.Name),
			Fix:  "list every mongos in target.url, or stop this one and wait a minute",
		})
	}
	return problems, err
}
