package store

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/side"
)

// errTrading refuses work under a plan whose names the collections do not have yet.
var errTrading = fmt.Errorf("%w: the collections are being renamed", side.ErrUnavailable)

// NameOf returns what a collection is called now. Every command that names a table's collection must ask it.
// The plan, the stored state, Tables and a catalog all go by the name that the application uses.
func (s *Store) NameOf(collection string) string {
	if s.Config.Private && s.planned[collection] {
		return changestream.PrivatePrefix + collection
	}
	return collection
}

// PublicName is the reverse of NameOf.
func PublicName(name string) string { return strings.TrimPrefix(name, changestream.PrivatePrefix) }

// Named fails unless the collections have the names that NameOf gives.
func (s *Store) Named(st *State) error {
	if st.In(s.Config.Migration) == nil && (st.Trading || st.Private != s.Config.Private) {
		return errTrading
	}
	return nil
}
