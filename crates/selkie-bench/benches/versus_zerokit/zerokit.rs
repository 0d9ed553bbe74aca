//! The reference: zerokit with its bundled circuit (BN254, tree depth 20).

use rln::prelude::{
    ArkGroth16Backend, DEFAULT_TREE_DEPTH, Fr, PoseidonHash, RLN, RLNBuilder, RLNMerkleProof, RLNWitnessInput,
    SecretFr, Stateless, hash_to_field_le,
};

const MESSAGE_LIMIT: u64 = 20;

pub struct Zerokit {
    pub rln: RLN<Stateless, ArkGroth16Backend<PoseidonHash>>,
}

impl Zerokit {
    pub fn new() -> Self {
        Self { rln: RLNBuilder::stateless().build() }
    }

    /// Builds the witness of a random member's message on a random Merkle path.
    pub fn generate_witness() -> RLNWitnessInput {
        let generate_element = || hash_to_field_le(&rand::random::<[u8; 32]>());
        let siblings = (0..DEFAULT_TREE_DEPTH).map(|_| generate_element()).collect();
        let selectors = (0..DEFAULT_TREE_DEPTH).map(|_| rand::random_range(0..2)).collect();
        RLNWitnessInput::new_single()
            .identity_secret(SecretFr::from(&mut generate_element()))
            .user_message_limit(Fr::from(MESSAGE_LIMIT))
            .merkle_proof(RLNMerkleProof::new(siblings, selectors))
            .x(generate_element())
            .external_nullifier(generate_element())
            .message_id(Fr::from(rand::random_range(0..MESSAGE_LIMIT)))
            .build()
            .expect("message_id is below the limit")
    }
}
