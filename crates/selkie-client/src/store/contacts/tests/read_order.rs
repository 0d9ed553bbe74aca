//! A member's devices agree on names, blocks and the published address, in whichever order they learn of them.

use super::cases::create_triangle;
use super::*;

/// Returns Alice, who calls Bob `sam-2` and Carol `sam`. Both records have the name `sam`.
fn create_equal_names() -> (Phones, [Device; 3]) {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    let laptop = phones.add_device(alice);
    phones.stores[alice].add_channel("sam", &Invite::from_bytes([1; 32]), TIME).unwrap();
    phones.connect((laptop, "alice"), (bob, "sam"));
    phones.run(&[alice]);
    phones.stores[alice].remove_channel("sam").unwrap();
    phones.connect((alice, "alice"), (carol, "sam"));
    (phones, [alice, bob, carol])
}

#[test]
fn imported_device_has_the_names_of_the_exporting_one() {
    let (mut phones, [alice, bob, carol]) = create_equal_names();
    let tablet = phones.add_device(alice);
    phones.send(tablet, "sam", "for carol");
    phones.send(tablet, "sam-2", "for bob");
    phones.run(&[tablet, bob, carol]);
    assert_eq!([phones.take_lines(bob), phones.take_lines(carol)], [["alice: for bob"], ["alice: for carol"]]);
}

#[test]
fn unread_texts_follow_a_block_in_any_order_of_reads() {
    for seed in 0..8 {
        let (mut phones, [alice, bob, _]) = create_triangle();
        let laptop = phones.add_device(alice);
        phones.send(bob, "alice", "before");
        phones.run(&[bob, alice]);
        phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
        phones.send(bob, "alice", "after");
        phones.rng = StdRng::seed_from_u64(seed);
        phones.run(&[alice, bob, alice, laptop]);
        assert_eq!([phones.take_lines(alice), phones.take_lines(laptop)], [["bob: before"]; 2], "seed {seed}");
    }
}
