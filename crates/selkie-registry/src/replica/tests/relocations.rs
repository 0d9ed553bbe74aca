//! Only a stored log can give a member another leaf.

use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_voucher::Statement;

use super::cluster::Cluster;
use crate::testing::{TestMember, make_request};

fn make_location(cluster: &Cluster, member: &TestMember, vacated_leaf_index: Option<u32>) -> wire::RegistryRequest {
    let commitment = *member.get_commitment().as_bytes();
    let statement = Statement::Locate { commitment: &commitment, vacated_leaf_index };
    make_request(registry_request::Body::Locate(wire::Locate {
        commitment: commitment.to_vec().into(),
        signature: member.owner_key.sign_statement(&cluster.network.id.0, statement).to_vec().into(),
        owner_key: member.owner_key.get_public_key().as_bytes().to_vec().into(),
        vacated_leaf_index,
        ..Default::default()
    }))
}

#[tokio::test(start_paused = true)]
async fn no_replica_relocates_a_member() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(0));
    cluster.register_member(&member).await;
    for index in 0..5 {
        let response = cluster.call_replica(index, &make_location(&cluster, &member, Some(0))).await;
        assert!(response.is_err_and(|rejection| rejection.code == RejectionCode::Malformed), "replica {index}");
        let response = cluster.call_replica(index, &make_location(&cluster, &member, None)).await;
        assert!(matches!(response, Ok(registry_response::Body::Location(wire::Location { leaf_index: 0 }))));
    }
}
