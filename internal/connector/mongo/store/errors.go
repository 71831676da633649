package store

import (
	"errors"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// The server's error codes.
const (
	CodeUnauthorized      = 13
	CodeAlreadySharded    = 23
	CodeNamespaceNotFound = 26
	CodeIndexNotFound     = 27
	CodeNamespaceExists   = call.CodeNamespaceExists
	CodeInvalidOptions    = 72
	CodeInvalidNamespace  = 73
	CodeIndexConflict     = 85
	CodeZoneInUse         = 163
	CodeNoZone            = 177
	CodeRangeOverlap      = 178
	CodeOtherCollection   = call.CodeOtherCollection
	CodeUnknownStage      = 40324
	CodeDuplicateKey      = call.CodeDuplicateKey
)

// ErrOtherMigration says that the stored state names another migration.
var ErrOtherMigration = errors.New("the database is in another migration")
