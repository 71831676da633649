package mongotest

import (
	"context"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// The users of every Database.
const (
	// Migrator has the least privileges that Tidemark needs.
	Migrator = "tidemark"
	// AppUser may read and write the database.
	AppUser = "payments"
)

// Database is an empty database with its own users.
type Database struct {
	Name string
	// MigratorURL, AppURL and AdminURL name the database and every router or member.
	MigratorURL, AppURL, AdminURL string

	cluster *Cluster
}

// NewDatabase makes a database under a name that the cluster has not used.
func (c *Cluster) NewDatabase(ctx context.Context) (*Database, error) {
	d, err := c.newSharedDatabase(ctx)
	if err != nil || c.options.NoAuth {
		return d, err
	}
	return d, d.GrantWriteBlock(ctx)
}

// GrantWriteBlock lets the Migrator work MongoDB's write block.
func (d *Database) GrantWriteBlock(ctx context.Context) error {
	return run(ctx, d.cluster.Admin, "admin", bson.D{{Key: "grantPrivilegesToRole", Value: "tidemark_" + d.Name}, {Key: "privileges", Value: bson.A{
		on(bson.M{"cluster": true}, "bypassWriteBlockingMode", "listDatabases", "setUserWriteBlockMode"),
		on(bson.M{"db": "config", "collection": "user_writes_critical_sections"}, "find"),
	}}})
}

// GrantZones lets the Migrator put each small table on one shard.
func (d *Database) GrantZones(ctx context.Context) error {
	return run(ctx, d.cluster.Admin, "admin", bson.D{{Key: "grantPrivilegesToRole", Value: "tidemark_" + d.Name}, {Key: "privileges", Value: bson.A{
		on(bson.M{"cluster": true}, "enableSharding"), on(bson.M{"db": "config", "collection": "tags"}, "find"),
	}}})
}

func (c *Cluster) newSharedDatabase(ctx context.Context) (*Database, error) {
	name := fmt.Sprint("ledger", c.databases.Add(1))
	d := &Database{
		Name: name, cluster: c,
		MigratorURL: c.url(Migrator, name, c.entrances()...),
		AppURL:      c.url(AppUser, name, c.entrances()...),
		AdminURL:    "mongodb://" + adminUser + ":" + c.password + "@" + addresses(c.entrances()) + "/" + name + c.query("authSource=admin"),
	}
	if c.options.NoAuth {
		d.AdminURL = d.AppURL
		return d, nil
	}
	role := "tidemark_" + name
	if err := run(ctx, c.Admin, "admin", bson.D{
		{Key: "createRole", Value: role}, {Key: "privileges", Value: migratorPrivileges(name)}, {Key: "roles", Value: bson.A{}},
	}); err != nil {
		return nil, err
	}
	if err := d.AddUser(ctx, Migrator, "readWrite", "userAdmin", bson.M{"role": role, "db": "admin"}); err != nil {
		return nil, err
	}
	return d, d.AddUser(ctx, AppUser, "readWrite")
}

// AddUser defines a user in the database. A role is a name, or a document with role and db.
func (d *Database) AddUser(ctx context.Context, name string, roles ...any) error {
	return d.AddUserIn(ctx, d.Name, name, roles...)
}

// AddUserIn is AddUser for a user who is defined in another database.
func (d *Database) AddUserIn(ctx context.Context, home, name string, roles ...any) error {
	return run(ctx, d.cluster.Admin, home, bson.D{
		{Key: "createUser", Value: name}, {Key: "pwd", Value: d.cluster.password},
		{Key: "roles", Value: append(bson.A{}, roles...)}, {Key: "mechanisms", Value: bson.A{"SCRAM-SHA-256"}},
	})
}

// URLThrough returns a user's URL that names only the given routers or members.
func (d *Database) URLThrough(user string, hosts ...*Process) string {
	return d.cluster.url(user, d.Name, hosts...)
}

func on(resource bson.M, actions ...string) bson.M {
	return bson.M{"resource": resource, "actions": actions}
}

func migratorPrivileges(database string) bson.A {
	return bson.A{
		on(bson.M{"cluster": true}, "appendOplogNote", "inprog", "invalidateUserCache", "killAnySession", "killop", "viewUser", "enableSharding"),
		on(bson.M{"db": "config", "collection": "tags"}, "find"),
		on(bson.M{"cluster": true}, "getDefaultRWConcern", "replSetGetConfig"),
		on(bson.M{"db": database, "collection": ""}, "bypassDocumentValidation", "collMod", "enableSharding"),
		on(bson.M{"db": "admin", "collection": ""}, "viewRole", "viewUser"),
		on(bson.M{"db": "config", "collection": "mongos"}, "find"),
		on(bson.M{"db": "config", "collection": "shards"}, "find"),
	}
}
