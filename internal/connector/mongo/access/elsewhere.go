package access

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// everyDatabase stands for a right that names none.
const everyDatabase = "*"

// WrittenDatabases lists the databases in which some user may write whom MongoDB's write block would stop, with repeats.
// A right to every database does not count if the fence refuses that user, as it does unless it is a reader.
func (f Fence) WrittenDatabases(ctx context.Context) (names []string, err error) {
	var reply struct{ Users []User }
	others := call.Doc("roles", call.Doc("$elemMatch", call.Doc("db", call.Doc("$ne", f.DB.Name()))))
	if err := f.admin().RunCommand(ctx, call.Doc("usersInfo", call.Doc("forAllDBs", true), "filter", others)).Decode(&reply); err != nil {
		return nil, err
	}
	held := map[string]bool{}
	for _, user := range reply.Users {
		for _, name := range user.rolesIn("admin") {
			held[name] = true
		}
	}
	var outer roles
	if len(held) > 0 {
		if outer, err = listRoles(ctx, f.admin(), call.Doc("rolesInfo", slices.Collect(maps.Keys(held)))); err != nil {
			return nil, err
		}
	}
	for _, user := range reply.Users {
		rights := Login{Privileges: outer.privileges(user.rolesIn("admin"))}
		if rights.Allows("", "", "bypassWriteBlockingMode") {
			continue
		}
		for _, r := range user.Roles {
			if r.Role != "read" { // Tidemark may not look into the other roles of other databases.
				names = append(names, r.DB)
			}
		}
		for _, p := range rights.Privileges {
			switch db := p.Resource.DB; {
			case len(p.only(writeActions)) == 0:
			case db != nil && *db != "":
				names = append(names, *db)
			case slices.Contains(f.Config.Readers, user.Name.User):
				names = append(names, everyDatabase)
			}
		}
	}
	return names, nil
}
