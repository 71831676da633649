package access

import (
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Privilege is some actions on a resource.
type Privilege struct {
	Resource struct {
		DB          *string `bson:"db,omitempty"`
		Collection  *string `bson:"collection,omitempty"`
		Buckets     *string `bson:"system_buckets,omitempty"`
		AnyResource bool    `bson:"anyResource,omitempty"`
		Cluster     bool    `bson:"cluster,omitempty"`
	} `bson:"resource"`
	Actions []string `bson:"actions"`
}

var (
	writeActions = []string{"anyAction", "insert", "update", "remove"}
	rowActions   = append([]string{"find", "changeStream"}, writeActions...)
	// closedActions read or change rows, or win the right to.
	closedActions = append([]string{"dropCollection", "dropDatabase", "renameCollectionSameDB", "convertToCapped", "grantRole", "createUser"}, rowActions...)
	readActions   = []string{"find", "changeStream", "collStats", "listIndexes", "killCursors"}
	// databaseActions are those on a whole database that reach no row.
	databaseActions = []string{
		"listCollections", "dbStats", "killCursors", "createCollection", "viewUser", "viewRole", "changeOwnPassword", "changeOwnCustomData",
	}
)

func privilegeOn(db, collection string, actions []string) Privilege {
	p := Privilege{Actions: actions}
	p.Resource.DB, p.Resource.Collection = &db, &collection
	return p
}

// only returns the actions that are among these.
func (p Privilege) only(actions []string) []string {
	return slices.DeleteFunc(slices.Clone(p.Actions), func(a string) bool { return !slices.Contains(actions, a) })
}

// Allows reports whether the privilege gives an action on a collection, on a
// whole database if collection is empty, or on the cluster if db is empty too.
func (p Privilege) Allows(db, collection, action string) bool {
	r := p.Resource
	on := r.AnyResource || db == "" && r.Cluster ||
		db != "" && r.DB != nil && r.Collection != nil && (*r.DB == "" || *r.DB == db) && (*r.Collection == "" || *r.Collection == collection)
	return on && (slices.Contains(p.Actions, action) || slices.Contains(p.Actions, "anyAction"))
}

// reads returns the part of the privileges that only reads.
func reads(privileges []Privilege) (kept []Privilege) {
	for _, p := range privileges {
		if p.Actions = p.only(readActions); len(p.Actions) > 0 {
			kept = append(kept, p)
		}
	}
	return kept
}

// without returns the actions that the others do not give on the same resource.
// All are privileges of one database's roles.
func without(privileges, others []Privilege) (rest []Privilege) {
	type grant struct {
		buckets      bool
		name, action string
	}
	of := func(p Privilege, action string) grant {
		if p.Resource.Buckets != nil {
			return grant{true, *p.Resource.Buckets, action}
		}
		return grant{false, *p.Resource.Collection, action}
	}
	given := map[grant]bool{}
	for _, p := range others {
		for _, action := range p.Actions {
			given[of(p, action)] = true
		}
	}
	for _, p := range privileges {
		if p.Actions = slices.DeleteFunc(slices.Clone(p.Actions), func(a string) bool { return given[of(p, a)] }); len(p.Actions) > 0 {
			rest = append(rest, p)
		}
	}
	return rest
}

// scope divides a database into what the fence covers and the rest.
type scope struct {
	db      string
	covered map[string]bool
	rest    []string
}

// newScope covers the collections, and every view that may show their rows.
func newScope(db string, collections []string, catalog []call.Listed) scope {
	s := scope{db: db, covered: map[string]bool{mapping.ReservedPrefix: true}}
	for _, name := range collections {
		s.covered[name] = true
	}
	for grown := true; grown; {
		grown = false
		for _, entry := range catalog {
			if entry.Type == "view" && !s.covered[entry.Name] && s.isNamedIn(entry.Options) {
				s.covered[entry.Name], grown = true, true
			}
		}
	}
	for _, entry := range catalog {
		if !s.covered[entry.Name] && !strings.HasPrefix(entry.Name, "system.") && (!strings.HasPrefix(entry.Name, mapping.ReservedPrefix) || s.isOthersClaims(entry.Name)) {
			s.rest = append(s.rest, entry.Name)
		}
	}
	return s
}

// isOthersClaims reports whether a collection has the claims of one that is not covered, such as an earlier wave's.
func (s scope) isOthersClaims(name string) bool {
	rest, claims := strings.CutPrefix(name, mapping.ClaimsPrefix)
	return claims && !s.covered[rest[:max(strings.LastIndexByte(rest, '.'), 0)]]
}

// isNamedIn looks for a covered name among the strings of a view's definition. It passes over
// the stages that are known to read no collection, so that it need not know all those that do.
func (s scope) isNamedIn(value bson.RawValue) bool {
	if text, ok := value.StringValueOK(); ok {
		return s.covered[text]
	}
	if value.Type != bson.TypeEmbeddedDocument && value.Type != bson.TypeArray {
		return false
	}
	elements, err := bson.Raw(value.Value).Elements()
	return err != nil || slices.ContainsFunc(elements, func(e bson.RawElement) bool { return !slices.Contains(readNothing, e.Key()) && s.isNamedIn(e.Value()) })
}

var readNothing = []string{
	"$addFields", "$bucket", "$bucketAuto", "$count", "$densify", "$documents", "$fill", "$group", "$match", "$project", "$redact",
	"$replaceRoot", "$replaceWith", "$set", "$setWindowFields", "$sort", "$sortByCount", "$unset", "$unwind",
}

// reaches reports whether the privileges give any of the actions on something covered.
func (s scope) reaches(privileges []Privilege, actions []string) bool {
	return slices.ContainsFunc(privileges, func(p Privilege) bool {
		r := p.Resource
		on := r.AnyResource || r.DB != nil && r.Collection != nil && (*r.DB == "" || *r.DB == s.db) && (*r.Collection == "" || s.covered[*r.Collection])
		return on && len(p.only(actions)) > 0
	})
}

// beyond returns the part of the privileges that applies to the rest. It spells
// out rights to the whole database as rights to each collection.
func (s scope) beyond(privileges []Privilege) (kept []Privilege) {
	for _, p := range privileges {
		switch on := p.Resource.Collection; {
		case on != nil && *on == "":
			if harmless := p.only(databaseActions); len(harmless) > 0 {
				kept = append(kept, privilegeOn(s.db, "", harmless))
			}
			for _, name := range s.rest {
				kept = append(kept, privilegeOn(s.db, name, p.Actions))
			}
		case on == nil || !s.covered[*on]:
			kept = append(kept, p)
		}
	}
	return kept
}
