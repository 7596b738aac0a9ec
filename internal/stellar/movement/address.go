package movement

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// Address is an account, a contract, a liquidity pool or a claimable balance.
// The zero value is no address.
type Address struct {
	// Kind is never a muxed version.
	Kind    strkey.VersionByte
	IsMuxed bool
	Key     [32]byte
	MuxedID uint64
}

// NewAccountAddress returns the address of an account.
func NewAccountAddress(key [32]byte) Address {
	return Address{Kind: strkey.VersionByteAccountID, Key: key}
}

// NewMuxedAddress converts a decoded account.
func NewMuxedAddress(account xdr.MuxedAccount) Address {
	if muxed := account.Med25519; muxed != nil {
		return Address{Kind: strkey.VersionByteAccountID, Key: muxed.Ed25519, MuxedID: uint64(muxed.Id), IsMuxed: true}
	}
	return NewAccountAddress(*account.Ed25519)
}

// NewPoolAddress returns the address of a liquidity pool.
func NewPoolAddress(id xdr.PoolId) Address {
	return Address{Kind: strkey.VersionByteLiquidityPool, Key: id}
}

// NewClaimableBalanceAddress returns the address of a claimable balance.
func NewClaimableBalanceAddress(id xdr.Hash) Address {
	return Address{Kind: strkey.VersionByteClaimableBalance, Key: id}
}

// NewContractAddress returns the address of a contract.
func NewContractAddress(id [32]byte) Address {
	return Address{Kind: strkey.VersionByteContract, Key: id}
}

// newEventAddress converts an address in the topics of a contract's event. It returns the zero Address for any that cannot hold a token.
func newEventAddress(address *xdr.ScAddress) Address {
	switch {
	case address == nil:
		return Address{}
	case address.AccountId != nil:
		return NewAccountAddress(*address.AccountId.Ed25519)
	case address.MuxedAccount != nil:
		return NewAccountAddress(address.MuxedAccount.Ed25519).setMuxedID(&address.MuxedAccount.Id)
	case address.ContractId != nil:
		return NewContractAddress(*address.ContractId)
	default:
		return Address{}
	}
}

// setMuxedID returns a with id, unless that is nil.
func (a Address) setMuxedID(id *xdr.Uint64) Address {
	if id != nil {
		a.MuxedID, a.IsMuxed = uint64(*id), true
	}
	return a
}

// ParseContractAddress reads a C... address.
func ParseContractAddress(text string) (Address, error) {
	if id, err := strkey.Decode(strkey.VersionByteContract, text); err == nil && len(id) == 32 {
		return NewContractAddress([32]byte(id)), nil
	}
	return Address{}, fmt.Errorf("contract ID is %.80q, expected 56 characters that start with C and end with a valid checksum", text)
}

// ParseAccountAddress reads a G... address, a muxed M... address, or the C... address of a contract.
func ParseAccountAddress(text string) (Address, error) {
	if account, err := xdr.AddressToMuxedAccount(text); err == nil {
		return NewMuxedAddress(account), nil
	}
	if contract, err := ParseContractAddress(text); err == nil {
		return contract, nil
	}
	return Address{}, fmt.Errorf(
		"account ID is %.80q, expected a G... or C... address of 56 characters or an M... address of 69, with a valid checksum", text)
}

// ParseClaimableBalanceAddress reads a B... address, Horizon's ID of 72 hex digits, or the last 64 of these.
func ParseClaimableBalanceAddress(text string) (Address, error) {
	const typeDigits = "00000000"
	digits := text
	if len(text) == len(typeDigits)+2*len(chain.Hash{}) {
		digits = strings.TrimPrefix(text, typeDigits)
	}
	if id, err := chain.ParseHash(digits); err == nil {
		return NewClaimableBalanceAddress(xdr.Hash(id)), nil
	}
	if id, err := strkey.Decode(strkey.VersionByteClaimableBalance, text); err == nil && len(id) == 33 && id[0] == 0 {
		return NewClaimableBalanceAddress(xdr.Hash(id[1:])), nil
	}
	return Address{}, fmt.Errorf("claimable balance ID is %.80q, expected a B... address, or 72 hex digits that start with %s", text,
		typeDigits)
}

// IsContract reports whether a is a contract.
func (a Address) IsContract() bool { return a.Kind == strkey.VersionByteContract }

// IsAccount reports whether a is the account with key, muxed or not.
func (a Address) IsAccount(key [32]byte) bool {
	return a.Kind == strkey.VersionByteAccountID && a.Key == key
}

// Unmux returns a without its muxed ID.
func (a Address) Unmux() Address { return Address{Kind: a.Kind, Key: a.Key} }

// String returns the strkey, or an empty string for the zero Address.
func (a Address) String() string {
	switch {
	case a.Kind == 0:
		return ""
	case a.IsMuxed && a.Kind == strkey.VersionByteContract:
		return strkey.MustEncode(strkey.VersionByteMuxedContract, binary.BigEndian.AppendUint64(a.Key[:], a.MuxedID))
	case a.IsMuxed:
		return strkey.MustEncode(strkey.VersionByteMuxedAccount, binary.BigEndian.AppendUint64(a.Key[:], a.MuxedID))
	case a.Kind == strkey.VersionByteClaimableBalance:
		return strkey.MustEncode(a.Kind, append([]byte{byte(xdr.ClaimableBalanceIdTypeClaimableBalanceIdTypeV0)}, a.Key[:]...))
	default:
		return strkey.MustEncode(a.Kind, a.Key[:])
	}
}

// encodeTopic returns the address of a classic movement, without its muxed ID.
func (a Address) encodeTopic() xdr.ScVal {
	var address xdr.ScAddress
	switch a.Kind {
	case strkey.VersionByteLiquidityPool:
		address = xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeLiquidityPool, LiquidityPoolId: new(xdr.PoolId(a.Key))}
	case strkey.VersionByteClaimableBalance:
		address = xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeClaimableBalance, ClaimableBalanceId: &xdr.ClaimableBalanceId{V0: new(xdr.Hash(a.Key))}}
	default:
		address.AccountId = &xdr.AccountId{Ed25519: new(xdr.Uint256(a.Key))}
	}
	return xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &address}
}

const fractionDigits = 7

// FormatAmount returns stroops as a decimal with 7 fractional digits.
func FormatAmount(stroops int64) string { return string(AppendAmount(make([]byte, 0, 24), stroops)) }

// AppendAmount appends FormatAmount. The SDK's amount.String takes microseconds, since it uses big.Rat.
func AppendAmount(text []byte, stroops int64) []byte {
	magnitude := uint64(stroops)
	if stroops < 0 {
		text, magnitude = append(text, '-'), -magnitude
	}
	var digits [24]byte
	start := len(digits)
	for count := 0; magnitude > 0 || count <= fractionDigits; count++ {
		if count == fractionDigits {
			start--
			digits[start] = '.'
		}
		start--
		digits[start], magnitude = '0'+byte(magnitude%10), magnitude/10
	}
	return append(text, digits[start:]...)
}
