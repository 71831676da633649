package drift

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// maxAsideKeys bounds one transaction, and one event of the history.
const maxAsideKeys = 100

// SetAside implements api.SetAside. A refused key goes back to the row that the source has, or to none. An orphan goes.
func (k *Keeper) SetAside(ctx context.Context, request api.SetAsideRequest) (place string, err error) {
	now, err := k.BringProofUpToDate(ctx)
	if err != nil {
		return "", err
	}
	target := now.Direction.Live.As.Schemaless
	t := now.Sides.Table(request.Table)
	switch {
	case target == nil:
		return "", errors.New("documents can be set aside only while MongoDB is live")
	case t == nil:
		return "", fmt.Errorf("the migration has no table %q", request.Table)
	case len(request.Keys) == 0 || len(request.Keys) > maxAsideKeys:
		return "", fmt.Errorf("name 1 to %d keys at a time", maxAsideKeys)
	}
	keys, orphaned, err := k.keysInTheWay(ctx, now, t, request.Keys)
	if err != nil {
		return "", err
	}
	place, err = target.SetAside(ctx, t, keys, func(ctx context.Context) ([]side.Entry, error) {
		// Only now is it certain that the verdicts, and the source's rows, are of these very documents.
		_, err := k.BringProofUpToDate(ctx)
		if err == nil {
			err = k.Recheck(ctx)
		}
		if err == nil {
			_, orphaned, err = k.keysInTheWay(ctx, now, t, request.Keys)
		}
		if err != nil {
			return nil, err
		}
		entries, _, err := now.Direction.Standby.Lookup(ctx, side.LookupRequest{Table: t, Keys: keys})
		for i := range entries {
			if orphaned[string(entries[i].Key)] {
				entries[i].Row = nil
			}
		}
		return entries, err
	})
	if err != nil {
		return "", err
	}
	var named []string
	for _, key := range keys {
		named = append(named, string(t.AppendKeyJSON(nil, key)))
	}
	text := fmt.Sprintf("set aside, in %s, the documents %s of table %q", place, strings.Join(named, ", "), t.Name)
	if _, err = k.term.Apply(ctx, migration.Noted{By: api.Operator(ctx), Text: text}); err == nil {
		err = k.Recheck(ctx)
	}
	return place, err
}

// keysInTheWay returns the named keys, and fails unless each is on record as one that the standby cannot hold, or is an orphan there.
func (k *Keeper) keysInTheWay(ctx context.Context, now schedule.Situation, t *record.Table, named []json.RawMessage) (keys []record.Key, orphaned map[string]bool, err error) {
	wanted := map[uint64]json.RawMessage{}
	for _, key := range named {
		wanted[keyDigest(key)] = key
	}
	for after, more := "", true; more && len(wanted) > 0; more = after != "" {
		verdicts, next, err := k.term.Drift(ctx, after, mismatchesPerPage)
		if after = next; err != nil {
			return nil, nil, err
		}
		for _, v := range verdicts {
			if v.Table != t.Name || v.Detail == "" {
				continue
			}
			if id := keyDigest(t.AppendKeyJSON(nil, v.Key)); wanted[id] != nil {
				keys = append(keys, v.Key)
				delete(wanted, id)
			}
		}
	}
	if orphaned = map[string]bool{}; len(wanted) > 0 {
		err = eachOrphan(ctx, now, func(o side.Orphan) {
			if id := keyDigest(o.Name); o.Table == t.Name && o.Key != nil && wanted[id] != nil {
				keys, orphaned[string(o.Key)] = append(keys, slices.Clone(o.Key)), true
				delete(wanted, id)
			}
		})
	}
	if err != nil {
		return nil, nil, err
	}
	for _, key := range wanted {
		return nil, nil, fmt.Errorf("the source does not refuse the key %s of table %q; `tidemark verify` lists those that it does, each with a reason", key, t.Name)
	}
	if len(orphaned) > 0 && t.Excludes() {
		return nil, nil, fmt.Errorf("an orphan of table %q would be deleted from the source with the only copy of its excluded columns; save those, then change or delete the document yourself", t.Name)
	}
	return keys, orphaned, nil
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// keyDigest is the same however a key's strings are escaped.
func keyDigest(key []byte) uint64 {
	return api.Mismatch{Key: jsonString.ReplaceAllFunc(key, func(quoted []byte) []byte {
		var text string
		if json.Unmarshal(quoted, &text) == nil {
			quoted, _ = json.Marshal(text) // A string is always encoded.
		}
		return quoted
	})}.Digest()
}
