package access

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	random "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	rolePrefix        = "tidemark_fence."
	standInPrefix     = rolePrefix + "for."
	readsPrefix       = rolePrefix + "reads."
	restrictionPrefix = rolePrefix + "restriction."
	// recordedPrefix starts the role that earlier releases made for each user.
	recordedPrefix = rolePrefix + "other."
)

// The server's error codes.
const (
	codeUserNotFound = 11
	codeRoleNotFound = 31
	codeRoleExists   = 51002
	codeTooLarge     = 10334
)

// RoleName names a role.
type RoleName struct {
	Role string `bson:"role"`
	DB   string `bson:"db"`
}

type role struct {
	Name    RoleName `bson:",inline"`
	Builtin bool     `bson:"isBuiltin"`
	// Inherits and Own are what the role was given itself.
	Inherits []RoleName  `bson:"roles"`
	Own      []Privilege `bson:"privileges"`
	// Ancestors are all that it inherits, however indirectly.
	Ancestors []RoleName `bson:"inheritedRoles"`
	// Privileges and Restrictions include what it inherits. A login must meet one
	// entry of each list of restrictions.
	Privileges   []Privilege     `bson:"inheritedPrivileges"`
	Restrictions []bson.RawValue `bson:"inheritedAuthenticationRestrictions"`
}

// roles holds roles of one database, by name.
type roles map[string]role

func listRoles(ctx context.Context, db *mongo.Database, command bson.D) (roles, error) {
	var reply struct{ Roles []role }
	err := db.RunCommand(ctx, append(command, call.Doc("showPrivileges", true, "showAuthenticationRestrictions", true)...)).Decode(&reply)
	found := roles{}
	for _, r := range reply.Roles {
		found[r.Name.Role] = r
	}
	return found, err
}

func (f Fence) localRoles(ctx context.Context) (roles, error) {
	all := call.Doc("rolesInfo", 1, "showBuiltinRoles", true)
	found, err := listRoles(ctx, f.DB, all)
	if call.HasCode(err, codeTooLarge) {
		found, err = f.listOneByOne(ctx, all)
	}
	return found.withoutOpenings(), err
}

// listOneByOne is listRoles for roles that name more collections than one reply has room for.
func (f Fence) listOneByOne(ctx context.Context, command bson.D) (roles, error) {
	var reply struct{ Roles []RoleName }
	if err := f.DB.RunCommand(ctx, command).Decode(&reply); err != nil {
		return nil, err
	}
	var adding sync.Mutex
	found := roles{}
	return found, call.InParallel(ctx, reply.Roles, func(ctx context.Context, name RoleName) error {
		one, err := listRoles(ctx, f.DB, call.Doc("rolesInfo", name))
		adding.Lock()
		defer adding.Unlock()
		maps.Copy(found, one)
		return err
	})
}

func (r roles) has(name string) bool { return r[name].Name.Role != "" }

// ours lists Tidemark's roles.
func (r roles) ours() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(name string) bool { return !strings.HasPrefix(name, rolePrefix) })
}

// standIns lists the roles that have a stand-in, whether or not they still exist.
func (r roles) standIns() (names []string) {
	for _, name := range r.ours() {
		if own, ok := strings.CutPrefix(name, standInPrefix); ok {
			names = append(names, own)
		}
	}
	return names
}

// opening is what the name of a role that opens the side says.
type opening struct {
	attempt uint64
	level   Level
}

func (o opening) newName(migration string) string {
	return fmt.Sprintf("%s%s.%d.%d.%s", rolePrefix, migration, o.attempt, o.level, rand.Text()[:13])
}

func openingOf(migration, name string) (opening, bool) {
	rest, ours := strings.CutPrefix(name, rolePrefix+migration+".")
	parts := strings.Split(rest, ".")
	if !ours || len(parts) != 3 {
		return opening{}, false
	}
	attempt, _ := strconv.ParseUint(parts[0], 10, 64)
	level, _ := strconv.Atoi(parts[1])
	return opening{attempt, Level(level)}, true
}

// openings lists the migration's roles that open the side and match.
func (r roles) openings(migration string, match func(opening) bool) []string {
	return slices.DeleteFunc(r.ours(), func(name string) bool {
		o, ok := openingOf(migration, name)
		return !ok || !match(o)
	})
}

// othersOpenings lists the roles that other migrations opened the side with.
func (r roles) othersOpenings(migration string) []string {
	return slices.DeleteFunc(r.ours(), func(name string) bool {
		return slices.ContainsFunc([]string{gatePrefix, standInPrefix, readsPrefix, lentPrefix, restrictionPrefix, recordedPrefix, rolePrefix + migration + "."},
			func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// unopened returns those of some roles whose receivers lack this attempt's openings.
func (f Fence) unopened(known roles, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		// The openings are granted together, so one stands for both.
		return !f.stands(known, name) || slices.ContainsFunc(known[receiverOf(name)].Inherits, func(r RoleName) bool {
			held, ok := openingOf(f.Config.Migration, r.Role)
			emptied := strings.HasPrefix(name, gatePrefix) && len(known[r.Role].Inherits) == 0 // by the drop of an earlier gate
			return ok && held == opening{f.Attempt, Write} && !emptied
		})
	})
}

// open gives the receivers of some unopened roles this attempt's openings, if the fence still stands.
func (f Fence) open(ctx context.Context, known roles, names []string) error {
	// Callers that open at once then share the work, where they would repeat it.
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return call.InParallel(ctx, names, func(ctx context.Context, name string) error {
		openings, err := f.openingsFor(ctx, known, name)
		if err != nil {
			return err
		}
		call.Advanced(ctx)
		if err := f.Confirm(ctx); err != nil {
			// Until the fence has moved on, another caller may grant them. The next closing drops what is left.
			if fenced, ok := errors.AsType[*side.FencedError](err); ok && !fenced.Fence.Admits(side.Fence{Attempt: f.Attempt, Step: side.Live}) || errors.Is(err, side.ErrNotPrepared) {
				_ = f.dropRoles(ctx, openings)
			}
			return err
		}
		call.Advanced(ctx)
		return f.changeInheritance(ctx, "grantRolesToRole", receiverOf(name), openings)
	})
}

// openingsFor returns the roles that give the rights of the role own, which exist by then.
//
// The config servers answer createRole only once a majority has it, up to 8 s after an election. So behind routers
// a caller takes the role that another is waiting for. If a failover undoes that role, it undoes the grant too.
func (f Fence) openingsFor(ctx context.Context, known roles, own string) ([]string, error) {
	if begun := f.wholeOpenings(known, own); len(begun) > 0 && len(f.Routers) > 0 && !f.Opened {
		return begun[:1], nil
	}
	write := opening{f.Attempt, Write}.newName(f.Config.Migration)
	made := []string{write}
	var creating errgroup.Group
	creating.Go(func() error { return f.createOpening(ctx, write, nil, []string{own}) })
	if At(side.Frozen, f.Routers) == Read {
		read := opening{f.Attempt, Read}.newName(f.Config.Migration)
		made = append(made, read)
		creating.Go(func() error {
			if strings.HasPrefix(own, gatePrefix) && known.has(readsPrefix+own) {
				return f.createOpening(ctx, read, nil, []string{readsPrefix + own})
			}
			return f.createOpening(ctx, read, reads(known[own].Privileges), nil)
		})
	}
	return made, creating.Wait()
}

// wholeOpenings lists, in order, this attempt's openings that inherit the role own.
func (f Fence) wholeOpenings(known roles, own string) []string {
	names := known.openings(f.Config.Migration, func(o opening) bool { return o == opening{f.Attempt, Write} })
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(known[name].Inherits, RoleName{own, f.DB.Name()}) })
}

// spareOpenings lists those that callers who opened at once have left, for each of which a freeze would need a command.
// They come after one that is granted, so whoever drops them, and however late, the first stays.
func (f Fence) spareOpenings(known roles) (spare []string) {
	for _, own := range known.opened() {
		names := f.wholeOpenings(known, own)
		granted := func(name string) bool {
			return slices.Contains(known[receiverOf(own)].Inherits, RoleName{name, f.DB.Name()})
		}
		if first := slices.IndexFunc(names, granted); first >= 0 && f.Opened {
			spare = append(spare, names[first+1:]...)
		}
	}
	return spare
}

// change runs a command on users or roles, and keeps the caller's deadline from the router. One that
// gives up on such a command forgets every user's rights, just when it cannot read them again.
func change(caller context.Context, db *mongo.Database, command bson.D) error {
	if err := caller.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	_, err := call.Durably(ctx, db, command)
	return err
}

func creation(name string, privileges []Privilege, inherits []string) bson.D {
	return call.Doc("createRole", name, "privileges", append([]Privilege{}, privileges...), "roles", append([]string{}, inherits...))
}

// createOpening leaves the wait for a majority to Confirm. A role that a failover has undone cannot be granted.
// Config servers always wait.
func (f Fence) createOpening(ctx context.Context, name string, privileges []Privilege, inherits []string) error {
	if len(f.Routers) > 0 {
		return f.createRole(ctx, name, privileges, inherits)
	}
	return call.Lasting(f.DB.RunCommand(ctx, append(creation(name, privileges, inherits), call.Doc("writeConcern", call.Doc("w", 1))...)).Err())
}

// createRole does nothing if the role exists. Names without a database are this database's.
func (f Fence) createRole(ctx context.Context, name string, privileges []Privilege, inherits []string, more ...bson.E) error {
	err := change(ctx, f.DB, append(creation(name, privileges, inherits), more...))
	return call.Ignoring(err, codeRoleExists)
}

func (f Fence) dropRoles(ctx context.Context, names []string) error {
	return call.InParallel(ctx, names, func(ctx context.Context, name string) error {
		err := change(ctx, f.DB, call.Doc("dropRole", name))
		return call.Ignoring(err, codeRoleNotFound)
	})
}

func (f Fence) changeInheritance(ctx context.Context, command, name string, inherited []string) error {
	if len(inherited) == 0 {
		return nil
	}
	return change(ctx, f.DB, call.Doc(command, name, "roles", inherited))
}

func (f Fence) changePrivileges(ctx context.Context, command, name string, privileges []Privilege) error {
	if len(privileges) == 0 {
		return nil
	}
	err := change(ctx, f.DB, call.Doc(command, name, "privileges", privileges))
	return call.Ignoring(err, codeRoleNotFound) // a closing has dropped it
}

func (f Fence) changeUser(ctx context.Context, command string, user UserName, names []string) error {
	if len(names) == 0 {
		return nil
	}
	var qualified []RoleName
	for _, name := range names {
		qualified = append(qualified, RoleName{name, f.DB.Name()})
	}
	err := change(ctx, f.DB.Client().Database(user.DB), call.Doc(command, user.User, "roles", qualified))
	return call.Ignoring(err, codeUserNotFound)
}
