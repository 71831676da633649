package records

import "github.com/tidemark/tidemark/internal/core/plan"

// SealDeposit returns what a database keeps. Its users can neither read that nor make one up.
func (r *Records) SealDeposit(d plan.Deposit) ([]byte, error) {
	plain, err := encode(d)
	return r.sealer.Seal(plain), err
}

// OpenDeposit reports false for bytes that this cluster has not sealed as a migration's deposit.
func (r *Records) OpenDeposit(migration string, sealed []byte) (d plan.Deposit, ok bool) {
	plain, err := r.sealer.Open(sealed)
	return d, err == nil && decode("deposit", plain, &d) == nil && d.Plan != nil && d.State != nil && d.Plan.Migration == migration
}
