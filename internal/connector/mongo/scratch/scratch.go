// Package scratch keeps a rehearsal's database, which lies beside the target and is reached with the target's login.
// Its collections, indexes, validators and documents are made by the code that makes the target's.
package scratch

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/connstring"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/rehearse"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// markCollection has the document that says whose the database is, and the counters. The clients read both.
	markCollection, markID = shape.RehearsalMark, "rehearsal"
	// appRole is given to the application's users. Dropping it takes it from them all.
	appRole = "tidemark_rehearsal"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,63}$`)

// mark is stored before anything else, and removed with the database.
type mark struct {
	ID string `bson:"_id"`
	// Collections are those that the rehearsal may make.
	Collections []string `bson:"collections"`
	Open        bool     `bson:"open"`
	Broken      []string `bson:"broken"`
	// Scans has each collection's count from before it was opened.
	Scans []rehearse.Scan `bson:"scans"`
}

// Database implements rehearse.Scratch.
type Database struct {
	*store.Store
	shaper *shape.Shaper
	target *mongo.Database
	login  access.Login
}

// Open connects to the database of a name on the server of a target's configuration. It changes nothing.
func Open(ctx context.Context, config side.Config, name string) (*Database, error) {
	parsed, err := connstring.ParseAndValidate(config.URL)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the MongoDB URL: %w", err)
	case !validName.MatchString(name):
		return nil, errors.New("--into takes the name of a database, of up to 63 letters, digits, _ and -")
	case strings.EqualFold(name, parsed.Database):
		return nil, fmt.Errorf("database %q is the migration's target; name another for the rehearsal", name)
	case slices.Contains(access.OwnDatabases, strings.ToLower(name)):
		return nil, fmt.Errorf("database %q is MongoDB's own; name another for the rehearsal", name)
	}
	// Zones are the whole cluster's, so the placement has none.
	config.Migration, config.Placement = markID, side.NewPlacement()
	db, err := store.OpenBeside(ctx, config, name)
	if err != nil {
		return nil, err
	}
	d := &Database{Store: db, shaper: shape.New(db), target: db.Client.Database(parsed.Database)}
	if d.login, err = access.ReadLogin(ctx, d.Admin); err == nil && len(d.login.Users) > 0 {
		err = store.Refusal(d.RightsProblems(d.login, d.needs()...))
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Database) needs() []store.Need {
	own := store.Need{DB: d.DB.Name(), Actions: []string{
		"collMod", "collStats", "createCollection", "createIndex", "dropDatabase", "dropIndex", "find", "insert", "listCollections", "listIndexes", "update",
	}}
	if d.grants() {
		own.Actions = append(own.Actions, "createRole", "dropRole", "grantRole")
	}
	if d.Sharded() {
		own.Actions = append(own.Actions, "enableSharding")
		return []store.Need{own}
	}
	own.Actions = append(own.Actions, "enableProfiler")
	return []store.Need{own, {DB: d.DB.Name(), Collection: profileCollection, Actions: []string{"createCollection", "find"}}}
}

// grants reports whether the server has users, and allows role commands.
func (d *Database) grants() bool { return len(d.login.Users) > 0 && !d.Config.GatewayFence }

// survey returns the mark, if there is one, and the collections that it does not account for.
func (d *Database) survey(ctx context.Context) (m *mark, others []string, err error) {
	names, err := d.DB.ListCollectionNames(ctx, store.Doc())
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	m = new(mark)
	if err := d.DB.Collection(markCollection).FindOne(ctx, store.Doc("_id", markID)).Decode(m); err != nil {
		return nil, names, store.IgnoringErr(err, mongo.ErrNoDocuments)
	}
	return m, slices.DeleteFunc(names, func(name string) bool {
		return name == markCollection || name == profileCollection || slices.Contains(m.Collections, name) || slices.Contains(d.Config.Declared, name)
	}), nil
}

// Claim implements rehearse.Scratch.
func (d *Database) Claim(ctx context.Context) error {
	switch m, others, err := d.survey(ctx); {
	case err != nil:
		return err
	case m != nil:
		return d.taken()
	case len(others) > 0:
		return fmt.Errorf("database %q holds other data, such as the collection %q; name one that does not exist", d.DB.Name(), others[0])
	}
	// A new database on its cluster would keep a migration from switching, and its write block would keep the tests out.
	var state store.State
	if err := d.target.Collection(mapping.ReservedPrefix).FindOne(ctx, store.Doc("_id", store.StateID)).Decode(&state); err == nil && !state.Ended {
		return errors.New("the target is in a migration, which a new database beside it would hold up; rehearse with a file whose target is another cluster")
	} else if store.IgnoringErr(err, mongo.ErrNoDocuments) != nil {
		return fmt.Errorf("see whether the target is in a migration: %w", err)
	}
	if _, err := d.appUsers(ctx); err != nil {
		return err
	}
	m := mark{ID: markID, Collections: slices.Concat(d.collections(), shape.ClaimsOf(d.shaper.Claimed()...), []string{d.shaper.DueLists().Name()})}
	_, err := d.DB.Collection(markCollection).InsertOne(ctx, m)
	if mongo.IsDuplicateKeyError(err) {
		return d.taken()
	}
	return err
}

func (d *Database) taken() error {
	return fmt.Errorf("database %q has a rehearsal already; look at it with --review, or drop it with --remove", d.DB.Name())
}

func (d *Database) collections() (names []string) {
	for _, t := range d.Config.Tables {
		names = append(names, t.Collection)
	}
	return names
}

// appUsers finds each of the file's users in the database that its name gives, or else in the target's or in admin.
func (d *Database) appUsers(ctx context.Context) (users []access.UserName, _ error) {
	if !d.grants() {
		return nil, nil
	}
	for _, name := range d.Config.AppUsers {
		places := []access.UserName{{User: name, DB: d.target.Name()}, {User: name, DB: "admin"}}
		if at := strings.LastIndexByte(name, '@'); at > 0 {
			places = append(places, access.UserName{User: name[:at], DB: name[at+1:]})
		}
		known := len(users)
		for _, place := range places {
			var reply struct{ Users []access.UserName }
			if err := store.Ignoring(d.Admin.RunCommand(ctx, store.Doc("usersInfo", place)).Decode(&reply), store.CodeUnauthorized); err != nil {
				return nil, err
			}
			users = append(users, reply.Users...)
		}
		if len(users) == known {
			return nil, fmt.Errorf("target.app_users names %q, and Tidemark's user sees no such user in %q or admin; make it, or write NAME@DATABASE", name, d.target.Name())
		}
	}
	return users, nil
}

// admit lets the application's users read and write.
func (d *Database) admit(ctx context.Context) (warnings []string, _ error) {
	users, err := d.appUsers(ctx)
	if err != nil || len(d.login.Users) == 0 {
		return nil, err
	} else if len(users) == 0 {
		return []string{fmt.Sprintf("no user was let in; give the tests' user readWrite on %q", d.DB.Name())}, nil
	}
	if err := d.dropRole(ctx); err != nil { // It outlasts a database that was dropped by hand.
		return nil, err
	}
	if _, err := store.Durably(ctx, d.DB, store.Doc("createRole", appRole, "privileges", []any{}, "roles", []string{"readWrite"})); err != nil {
		return nil, err
	}
	for _, user := range users {
		grant := store.Doc("grantRolesToUser", user.User, "roles", []access.RoleName{{Role: appRole, DB: d.DB.Name()}})
		if _, err := store.Durably(ctx, d.Client.Database(user.DB), grant); err != nil {
			return nil, fmt.Errorf("let the user %s in: %w", user, err)
		}
	}
	if err := d.Routers.Refresh(ctx); err != nil {
		warnings = []string{"a router may refuse the application for up to 30 s more: " + err.Error()}
	}
	return warnings, nil
}

func (d *Database) dropRole(ctx context.Context) error {
	const roleNotFound = 31
	if !d.grants() {
		return nil
	}
	_, err := store.Durably(ctx, d.DB, store.Doc("dropRole", appRole))
	return store.Ignoring(err, roleNotFound)
}

// Remove implements rehearse.Scratch.
func (d *Database) Remove(ctx context.Context) (bool, error) {
	m, others, err := d.survey(ctx)
	switch {
	case err != nil:
		return false, err
	case m == nil && len(others) > 0:
		return false, fmt.Errorf("database %q is no rehearsal's, and is left as it is", d.DB.Name())
	case len(others) > 0:
		return false, fmt.Errorf("database %q also holds the collections %q, which the rehearsal did not make; drop them first if only the tests have written them", d.DB.Name(), others)
	}
	if err := d.dropRole(ctx); err != nil || m == nil {
		return false, err
	}
	if err := d.stopProfiling(ctx); err != nil {
		return false, err
	}
	return true, d.DB.Drop(ctx)
}
