package documents

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The server's error codes.
const (
	codeBadValue            = 2
	codeOverflow            = 15
	codePathNotViable       = 28
	codeInvalidID           = 53
	codeShardKeyNotFound    = 61
	codeImmutableField      = 66
	codeInvalidOptions      = 72
	codeWriteConflict       = 112
	codeValidationFailed    = 121
	codeParallelArrays      = 171
	codeNoRoomNow           = 365
	codeTooLargeForCache    = 388
	codeTooLarge            = 10334
	codeDuplicateKey        = call.CodeDuplicateKey
	codeTooLargeAfterUpdate = 17419
)

// rowFaults are the codes that blame one document. The server's own messages
// for them quote its values, so these stand in.
var rowFaults = map[int]string{
	codeBadValue:            "MongoDB refuses one of its values",
	codeOverflow:            "the document is nested too deeply for MongoDB",
	codePathNotViable:       "the stored document has a value where the mapping has a sub-document",
	codeInvalidID:           "MongoDB refuses the key as an _id",
	codeShardKeyNotFound:    "the _id does not hold the collection's shard key",
	codeImmutableField:      "a stored document has an equal _id of another type",
	codeValidationFailed:    "the collection's validator refuses the document",
	codeParallelArrays:      "an index covers two of the document's arrays",
	codeTooLargeForCache:    "the transaction is too large for the server's cache",
	codeTooLarge:            "the document is over MongoDB's limit of 16 MiB",
	codeTooLargeAfterUpdate: "the document is over MongoDB's limit of 16 MiB",
	codeDuplicateKey:        call.DuplicateKey,
}

// breachReason finds a record.Check's Reason among the parts of a validator that MongoDB's error quotes.
var breachReason = regexp.MustCompile(regexp.QuoteMeta(record.CheckReason) + `[^\x00]*`)

// WriteError is the failure of one write of a command.
type WriteError struct {
	index, code int
	// shut says that the collection was closed.
	shut bool
	// strained is for Strained.
	strained bool
	// ofID says that a duplicate is in the index of _id.
	ofID bool
	// breach is the reason of the first check that the validator found broken.
	breach string
}

func (e *WriteError) Error() string {
	if e.shut {
		return "the collection is closed"
	}
	if reason := cmp.Or(e.breach, rowFaults[e.code]); reason != "" {
		return reason
	}
	return fmt.Sprintf("a write failed with MongoDB error %d", e.code)
}

// firstAssertion is where the codes begin that each stand for one check in the server, as in the making of an index's keys.
const firstAssertion = 10000

// notAboutRows are the codes among those that tell of the server: an election, a shutdown, an interruption, a stale route, an index build or a full disk.
var notAboutRows = []int{10107, 11600, 11601, 11602, 12586, 12587, call.CodeStaleConfig, 13435, 13436, 14031, 46841}

// BlamesRow reports whether the write would fail again, because of its row. A row that is blamed wrongly is tried again within seconds.
func (e *WriteError) BlamesRow() bool {
	return !e.shut && (rowFaults[e.code] != "" || e.code >= firstAssertion && !slices.Contains(notAboutRows, e.code))
}

// rolledBackForRoom is how MongoDB tells the conflict with which it ends a transaction to free its cache from any other.
const rolledBackForRoom = "oldest pinned transaction ID"

// Strained reports whether MongoDB's cache had no room for a transaction. A smaller one may go through.
func Strained(err error) bool {
	if fault, ok := errors.AsType[*Fault](err); ok {
		return fault.Reason == rowFaults[codeTooLargeForCache]
	} else if failure, ok := errors.AsType[*WriteError](err); ok {
		return failure.strained
	}
	failure, ok := errors.AsType[mongo.ServerError](err)
	return ok && (failure.HasErrorCode(codeNoRoomNow) || failure.HasErrorCode(codeTooLargeForCache) || failure.HasErrorMessage(rolledBackForRoom))
}

// Fault is a write that failed because of its row.
type Fault struct{ side.Rejection }

func (f *Fault) Error() string { return fmt.Sprintf("table %q: %s", f.Table.Name, f.Reason) }

// AsRejection turns a Fault into the error that the core knows.
func AsRejection(err error) error {
	if fault, ok := errors.AsType[*Fault](err); ok {
		return &side.RejectedError{Rows: []side.Rejection{fault.Rejection}}
	}
	return err
}

// IsDuplicate reports whether err is a Fault for a value in a unique index.
func IsDuplicate(err error) bool {
	fault, ok := errors.AsType[*Fault](err)
	return ok && fault.Collides
}

// WantsSingly reports whether Send may have failed because an update moves its document to another shard, which a router
// takes only as a command's one write. That happens once a collection has been resharded on a key that the plan lacks.
func WantsSingly(err error) bool {
	failure, ok := errors.AsType[*WriteError](err)
	return ok && failure.code == codeInvalidOptions || call.HasCode(err, codeInvalidOptions)
}
