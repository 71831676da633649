// Package pair is a PostgreSQL server and a MongoDB cluster for the fault drill,
// with the faults that are theirs: lost processes, connections that go silent,
// and chunks that move. It works only in namespaces that Isolated has made.
package pair

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/site"
)

const (
	connections = "max_connections = 200"
	twin        = "twin"
	// batch may write to the tables, and is not among app_users.
	batch = "batch"
)

// Isolated is site.Isolated for a user who is not root, as PostgreSQL demands.
func Isolated(ctx context.Context, argv ...string) *exec.Cmd {
	return site.Unshared(ctx, []string{"--map-user=1", "--map-group=1", "--keep-caps"}, argv)
}

// Prepare readies the namespaces, and puts every temporary folder on a disk in memory.
func Prepare(disk string) error {
	if os.Getpid() != 1 {
		return errors.New("the databases run only in namespaces of their own")
	}
	// Rules that silence a connection must come before the route to loopback.
	return errors.Join(site.IP("link set lo up\nrule add pref 100 lookup local\nrule delete pref 0"),
		os.MkdirAll(disk, 0o700), syscall.Mount("tmpfs", disk, "tmpfs", 0, ""), os.Setenv("TMPDIR", disk))
}

// SaveLogs copies every log from the disk in memory, which ends with the namespaces.
func SaveLogs(disk, to string) error {
	return filepath.WalkDir(disk, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, ".log") && entry.Name() != "log" {
			return nil // A file of a running server may have gone.
		}
		text, _ := os.ReadFile(path)
		return os.WriteFile(filepath.Join(to, strings.ReplaceAll(path[len(disk)+1:], "/", "-")), text, 0o600)
	})
}

// Pair is the two databases.
type Pair struct {
	// Standby is nil until AddStandby.
	Postgres, Standby *pgtest.Server
	Mongo             *mongotest.Cluster

	// twin is nil if the migration has the cluster to itself.
	target, twin *mongotest.Database
}

// Start starts the servers. With no shards, MongoDB is a replica set. With sole, it has no twin.
func Start(ctx context.Context, shards, members int, sole bool) (*Pair, error) {
	p := &Pair{}
	var group errgroup.Group
	group.Go(func() error { return p.startPostgres(ctx) })
	group.Go(func() error { return p.startMongo(ctx, shards, members, sole) })
	return p, group.Wait()
}

func (p *Pair) startPostgres(ctx context.Context) (err error) {
	if p.Postgres, err = pgtest.Launch(ctx, pgtest.Options{Settings: []string{connections}}); err != nil {
		return err
	}
	return errors.Join(
		p.Postgres.Exec(ctx, pgtest.Admin, fmt.Sprintf(`
			CREATE USER %[1]s PASSWORD '%[3]s';
			CREATE USER %[2]s PASSWORD '%[3]s';
			ALTER DEFAULT PRIVILEGES FOR ROLE %[4]s GRANT SELECT, INSERT, UPDATE, DELETE ON TABLES TO %[2]s;
			GRANT pg_signal_backend TO %[5]s;
			CREATE EXTENSION pg_surgery`, twin, batch, pgtest.Password, pgtest.App, pgtest.Migrator)),
		p.Postgres.Exec(ctx, pgtest.Admin, "CREATE DATABASE "+twin+" OWNER "+twin))
}

// AddStandby gives PostgreSQL a hot standby, from which a migration then copies and reads the log.
func (p *Pair) AddStandby(ctx context.Context) (err error) {
	p.Standby, err = p.Postgres.LaunchStandby(ctx, "standby", connections)
	return err
}

// PostgresAddresses returns those of the primary and of any standby.
func (p *Pair) PostgresAddresses() []string {
	addresses := []string{ports.Address(p.Postgres.Port)}
	if p.Standby != nil {
		addresses = append(addresses, ports.Address(p.Standby.Port))
	}
	return addresses
}

func (p *Pair) startMongo(ctx context.Context, shards, members int, sole bool) (err error) {
	o := mongotest.Options{Shards: shards, Members: members, ConfigMembers: members, CacheGiB: 0.25, FailPoints: true}
	if shards > 0 {
		o.Args = []string{"--setParameter", "orphanCleanupDelaySecs=0"} // So that a chunk can move back.
	}
	if p.Mongo, err = mongotest.Start(ctx, o); err != nil {
		return err
	}
	if p.target, err = p.Mongo.NewDatabase(ctx); err == nil {
		err = p.target.GrantZones(ctx)
	}
	if err != nil || sole {
		return err
	}
	if p.twin, err = p.Mongo.NewDatabase(ctx); err != nil || shards == 0 {
		return err
	}
	return p.admin(ctx, bson.D{{Key: "shardCollection", Value: p.twin.Name + "." + history.Accounts}, {Key: "key", Value: bson.M{"_id": "hashed"}}})
}

func (p *Pair) admin(ctx context.Context, command bson.D) error {
	return p.Mongo.Admin.Database("admin").RunCommand(ctx, command).Err()
}

// Sides is the part of the migration file that names the databases. Any twin shares their cluster.
func (p *Pair) Sides(lost ...string) string {
	source := p.Postgres.URL(pgtest.Migrator)
	if p.Standby != nil {
		source += "&tidemark_standbys=" + ports.Address(p.Standby.Port) // Only one at the primary's port is found unasked.
	}
	sides := fmt.Sprintf("source: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		source, pgtest.App, p.target.MigratorURL, mongotest.AppUser)
	if p.twin != nil {
		lost = append(lost, "shared_cluster")
	}
	if len(lost) > 0 {
		sides += "accept_lost: [" + strings.Join(lost, ", ") + "]\n"
	}
	return sides
}

// Databases returns the load's logins. With unlisted, one is of a writer whom the migration file does not name.
func (p *Pair) Databases(ctx context.Context, unlisted bool) (load.Databases, error) {
	d := load.Databases{
		App:   p.login(p.Postgres.URL(pgtest.App), p.target, mongotest.AppUser, ""),
		Admin: p.login(p.Postgres.URL(pgtest.Admin), p.target, "admin", "?authSource=admin"),
		Twin:  p.login(p.Postgres.DatabaseURL(twin, twin), p.twin, mongotest.AppUser, ""),
	}
	if !unlisted {
		return d, nil
	}
	d.Others = []load.Login{p.login(p.Postgres.URL(batch), p.target, batch, "")}
	return d, p.target.AddUser(ctx, batch, "readWrite")
}

func (p *Pair) login(postgres string, database *mongotest.Database, user, query string) load.Login {
	if database == nil {
		return load.Login{Postgres: postgres}
	}
	login := load.Login{Postgres: postgres, Database: database.Name, Mongo: database.URLThrough(user, p.Mongo.Routers...) + query}
	for _, router := range p.Mongo.Routers {
		login.Routers = append(login.Routers, database.URLThrough(user, router)+query)
	}
	if len(login.Routers) == 0 {
		login.Mongo = database.URLThrough(user, p.Mongo.Sets[0].Members...) + query
		login.Routers = []string{login.Mongo}
	}
	return login
}

// Spoil removes the first row of these counters from PostgreSQL, and leaves no change in its log.
func (p *Pair) Spoil(ctx context.Context, counters []history.Key) error {
	var ids []string
	for _, key := range counters {
		ids = append(ids, fmt.Sprint(key.ID))
	}
	// The scan must have let go of its last page before a row there is killed.
	return p.Postgres.Exec(ctx, pgtest.Admin, fmt.Sprintf(`DO $$
		DECLARE doomed tid[] := ARRAY(SELECT ctid FROM counters WHERE leg = 0 AND id IN (%s));
		BEGIN PERFORM heap_force_kill('counters', doomed); END $$`, strings.Join(ids, ", ")))
}
