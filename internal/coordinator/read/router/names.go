package router

import (
	"context"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ListCustomers implements api.Backend.
func (r *Router) ListCustomers(ctx context.Context) ([]string, error) {
	current, err := r.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	customers, err := r.customers.LoadNames(current.NewestSchema())
	if err != nil {
		return nil, err
	}
	return customers.ListNames(), nil
}

// FindContract implements api.Backend.
func (r *Router) FindContract(ctx context.Context, epoch traffic.Epoch) (contract.Contract, error) {
	current, err := r.syncer.ReadCatalog(ctx)
	if err != nil {
		return contract.Contract{}, err
	}
	return current.Contract(epoch), nil
}
