package mongo

import "github.com/tidemark/tidemark/internal/connector/mongo/call"

// The server's error codes.
const (
	codeUnauthorized      = 13
	codeAlreadySharded    = 23
	codeNamespaceNotFound = 26
	codeIndexNotFound     = 27
	codeNamespaceExists   = call.CodeNamespaceExists
	codeInvalidOptions    = 72
	codeIndexConflict     = 85
	codeOtherCollection   = call.CodeOtherCollection
	codeUnknownStage      = 40324
	codeDuplicateKey      = call.CodeDuplicateKey
)
