package movement

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// This file handles the amounts of contracts, which have 128 bits.

// ConvertInt128 returns the value of parts.
func ConvertInt128(parts xdr.Int128Parts) *big.Int {
	value := big.NewInt(int64(parts.Hi))
	return value.Add(value.Lsh(value, 64), new(big.Int).SetUint64(uint64(parts.Lo)))
}

// GetExactAmount returns Amount or LargeAmount.
func (m *Movement) GetExactAmount() *big.Int {
	if m.LargeAmount != nil {
		return ConvertInt128(*m.LargeAmount)
	}
	return big.NewInt(m.Amount)
}

// FormatLargeAmount is FormatAmount for stroops of any size.
func FormatLargeAmount(stroops *big.Int) string {
	if stroops.IsInt64() {
		return FormatAmount(stroops.Int64())
	}
	digits := stroops.String()
	return digits[:len(digits)-fractionDigits] + "." + digits[len(digits)-fractionDigits:]
}

// ContractBalance is what a contract holds of an asset.
type ContractBalance struct {
	Stroops      *big.Int
	IsAuthorized bool
}

// ParseContractBalance reads the LedgerEntry in which an asset's contract keeps a contract's balance. A nil entry has 0 stroops.
func ParseContractBalance(encoded []byte) (ContractBalance, error) {
	if encoded == nil {
		return ContractBalance{Stroops: new(big.Int)}, nil
	}
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return ContractBalance{}, fmt.Errorf("decode the balance of a contract: %w", err)
	}
	value := entry.Data.MustContractData().Val
	amount, isAuthorized := GetField(value, "amount").I128, GetField(value, "authorized").B
	if amount == nil || isAuthorized == nil {
		return ContractBalance{}, errors.New("the balance of a contract lacks the field amount or authorized")
	}
	return ContractBalance{ConvertInt128(*amount), *isAuthorized}, nil
}
