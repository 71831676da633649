package api

// Allow sets what the gateways' callers may do to a table whose migration has finished.
var Allow = Call[AllowRequest, Nothing]{"allow"}

// AllowRequest names every op that is allowed, as in record.OpNames.
type AllowRequest struct {
	Table string   `json:"table"`
	Ops   []string `json:"ops"`
}
