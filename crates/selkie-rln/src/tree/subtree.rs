//! A persistent sparse Merkle tree over a range of levels, for any hash and arities.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;

use super::TreeError;

/// A subtree with more changes than this updates its children in parallel. It exceeds the size of a bucket, so a phone
/// never starts the thread pool.
const PARALLEL_CHANGE_COUNT: usize = 2048;
/// How many nodes a bulk load inserts at a time, which bounds its temporary memory.
const BULK_CHUNK_NODE_COUNT: usize = 1 << 20;

/// The hash and arities of a tree. Level 0 holds the leaves.
pub trait Shape: Clone + Send + Sync + 'static {
    type Node: Copy + Eq + Send + Sync;
    /// How many nodes of each level have one parent.
    const ARITIES: &[usize];

    /// Returns the parent of `children`.
    fn hash_children(children: &[Self::Node]) -> Self::Node;

    /// Returns the node at `level` whose leaves are all empty.
    fn get_empty_node(level: usize) -> Self::Node;

    /// Computes [`get_empty_node`](Self::get_empty_node) for every level.
    fn compute_empty_nodes(empty_leaf: Self::Node) -> Vec<Self::Node> {
        let mut nodes = vec![empty_leaf];
        for (level, &arity) in Self::ARITIES.iter().enumerate() {
            nodes.push(Self::hash_children(&vec![nodes[level]; arity]));
        }
        nodes
    }

    /// Returns how many nodes at `levels.start` descend from one node at `levels.end`.
    fn get_capacity(levels: Range<usize>) -> u32 {
        Self::ARITIES[levels].iter().product::<usize>() as u32
    }

    /// Hashes `node` up through `levels`, and reports the children of each ancestor to `visit_children`.
    fn fold_path(
        levels: Range<usize>,
        mut index: u32,
        mut node: Self::Node,
        mut siblings: &[Self::Node],
        mut visit_children: impl FnMut(&[Self::Node]),
    ) -> Self::Node {
        for &arity in &Self::ARITIES[levels] {
            let mut children = siblings.split_off(..arity - 1).expect("a path has siblings for every level").to_vec();
            children.insert(index as usize % arity, node);
            visit_children(&children);
            node = Self::hash_children(&children);
            index /= arity as u32;
        }
        node
    }
}

/// The children of one node that is not empty.
#[derive(Clone)]
struct Branch<N> {
    nodes: Box<[N]>,
    /// The children of each of `nodes`, or `None` for an empty node. Has no elements at the lowest level.
    branches: Box<[Option<Arc<Branch<N>>>]>,
}

/// A node at `levels.end` with its descendants down to `levels.start`, which are its *base nodes*.
#[derive(Clone)]
pub struct Subtree<S: Shape> {
    levels: Range<usize>,
    root: S::Node,
    branch: Option<Arc<Branch<S::Node>>>,
}

impl<S: Shape> Subtree<S> {
    /// Returns the subtree whose base nodes are all empty.
    pub fn new(levels: Range<usize>) -> Self {
        Self { root: S::get_empty_node(levels.end), levels, branch: None }
    }

    /// Returns the subtree whose first base nodes are `nodes`.
    pub fn from_nodes(levels: Range<usize>, nodes: &[S::Node]) -> Result<Self, TreeError> {
        let mut subtree = Self::new(levels);
        subtree.check_index(nodes.len().saturating_sub(1).try_into().unwrap_or(u32::MAX))?;
        for (chunk, start) in nodes.chunks(BULK_CHUNK_NODE_COUNT).zip((0..).step_by(BULK_CHUNK_NODE_COUNT)) {
            subtree.apply_sorted_changes(&(start..).zip(chunk.iter().copied()).collect::<Vec<_>>());
        }
        Ok(subtree)
    }

    /// Returns the levels from the base nodes to the root.
    pub fn get_levels(&self) -> Range<usize> {
        self.levels.clone()
    }

    /// Returns the node at the top.
    pub fn get_root(&self) -> S::Node {
        self.root
    }

    /// Sets base nodes by index. The last change of an index wins. On error nothing changes.
    pub fn apply_changes(&mut self, changes: &[(u32, S::Node)]) -> Result<(), TreeError> {
        changes.iter().try_for_each(|&(index, _)| self.check_index(index))?;
        let mut sorted_changes = changes.to_vec();
        sorted_changes.sort_by_key(|&(index, _)| index);
        self.apply_sorted_changes(&sorted_changes);
        Ok(())
    }

    /// Returns the subtree under node `index` of `level`.
    pub fn get_descendant(&self, level: usize, index: u32) -> Result<Self, TreeError> {
        self.descend(level, index, |_, _| {})
    }

    /// Returns the siblings of node `index` of `level` and of each of its ancestors, lowest level first.
    pub fn get_siblings(&self, level: usize, index: u32) -> Result<Vec<S::Node>, TreeError> {
        let mut siblings = Vec::new();
        self.descend(level, index, |parent, position| {
            let others = (0..parent.get_arity()).rev().filter(|&other| other != position);
            siblings.extend(others.map(|other| parent.get_child_node(other)));
        })?;
        siblings.reverse();
        Ok(siblings)
    }

    /// Returns the nodes of `level` in order, up to the last one that is not empty.
    pub fn get_nodes(&self, level: usize) -> Vec<S::Node> {
        let mut nodes = Vec::new();
        self.collect_nodes(level, 0, &mut nodes);
        nodes
    }

    /// Reports the nodes in pre-order, skipping the descendants of empty ones.
    pub fn visit_preorder(&self, visit: &mut impl FnMut(S::Node)) {
        visit(self.root);
        if self.branch.is_some() {
            (0..self.get_arity()).for_each(|position| self.get_child(position).visit_preorder(visit));
        }
    }

    /// Rebuilds a subtree from the nodes that [`visit_preorder`](Self::visit_preorder) reported, without hashing.
    pub fn from_preorder<E>(
        levels: Range<usize>,
        read_node: &mut impl FnMut() -> Result<S::Node, E>,
    ) -> Result<Self, E> {
        let root = read_node()?;
        if levels.is_empty() || root == S::get_empty_node(levels.end) {
            return Ok(Self { levels, root, branch: None });
        }
        let children =
            (0..S::ARITIES[levels.end - 1]).map(|_| Self::from_preorder(levels.start..levels.end - 1, read_node));
        Ok(Self::from_children(levels.clone(), children.collect::<Result<_, _>>()?, |_| root))
    }

    fn collect_nodes(&self, level: usize, index: usize, nodes: &mut Vec<S::Node>) {
        if self.root == S::get_empty_node(self.levels.end) {
            return;
        }
        if self.levels.end == level {
            nodes.resize(index, S::get_empty_node(level));
            nodes.push(self.root);
            return;
        }
        for position in 0..self.get_arity() {
            self.get_child(position).collect_nodes(level, index * self.get_arity() + position, nodes);
        }
    }

    /// Walks down to node `index` of `level`, and reports each ancestor and the position of its child on the way.
    fn descend(&self, level: usize, index: u32, mut visit: impl FnMut(&Self, usize)) -> Result<Self, TreeError> {
        check_index(index, S::get_capacity(level..self.levels.end))?;
        let mut subtree = self.clone();
        while subtree.levels.end > level {
            let position = (index / S::get_capacity(level..subtree.levels.end - 1)) as usize % subtree.get_arity();
            visit(&subtree, position);
            subtree = subtree.get_child(position);
        }
        Ok(subtree)
    }

    fn apply_sorted_changes(&mut self, changes: &[(u32, S::Node)]) {
        let Some(&(_, last_node)) = changes.last() else { return };
        if self.levels.is_empty() {
            self.root = last_node;
            return;
        }
        let (arity, child_capacity) = (self.get_arity(), S::get_capacity(self.levels.start..self.levels.end - 1));
        let get_position = |&(index, _): &(u32, S::Node)| (index / child_capacity) as usize % arity;
        let update_child = |position| {
            let start = changes.partition_point(|change| get_position(change) < position);
            let end = changes.partition_point(|change| get_position(change) <= position);
            let mut child = self.get_child(position);
            child.apply_sorted_changes(&changes[start..end]);
            child
        };
        let children = if changes.len() > PARALLEL_CHANGE_COUNT {
            (0..arity).into_par_iter().map(update_child).collect()
        } else {
            (0..arity).map(update_child).collect()
        };
        *self = Self::from_children(self.levels.clone(), children, S::hash_children);
    }

    /// Returns the subtree of `levels` whose first descendants at `level` are the next items of `descendants`.
    pub fn from_descendants(levels: Range<usize>, level: usize, descendants: &mut impl Iterator<Item = Self>) -> Self {
        if levels.end == level {
            return descendants.next().unwrap_or_else(|| Self::new(levels));
        }
        let build_child = |_| Self::from_descendants(levels.start..levels.end - 1, level, descendants);
        let children = (0..S::ARITIES[levels.end - 1]).map(build_child).collect();
        Self::from_children(levels, children, S::hash_children)
    }

    fn from_children(levels: Range<usize>, children: Vec<Self>, get_root: impl FnOnce(&[S::Node]) -> S::Node) -> Self {
        let nodes: Box<[_]> = children.iter().map(|child| child.root).collect();
        if nodes.iter().all(|&node| node == S::get_empty_node(levels.end - 1)) {
            return Self::new(levels);
        }
        let branches = if levels.len() == 1 {
            Box::default()
        } else {
            children.iter().map(|child| child.branch.clone()).collect()
        };
        Self { levels, root: get_root(&nodes), branch: Some(Arc::new(Branch { nodes, branches })) }
    }

    fn get_arity(&self) -> usize {
        S::ARITIES[self.levels.end - 1]
    }

    fn get_child_node(&self, position: usize) -> S::Node {
        self.branch.as_ref().map_or_else(|| S::get_empty_node(self.levels.end - 1), |branch| branch.nodes[position])
    }

    fn get_child(&self, position: usize) -> Self {
        let branch = self.branch.as_ref().and_then(|branch| branch.branches.get(position)?.clone());
        Self { levels: self.levels.start..self.levels.end - 1, root: self.get_child_node(position), branch }
    }

    fn check_index(&self, index: u32) -> Result<(), TreeError> {
        check_index(index, S::get_capacity(self.levels.clone()))
    }
}

/// Refuses an `index` that is not below `capacity`.
pub fn check_index(index: u32, capacity: u32) -> Result<(), TreeError> {
    if index < capacity { Ok(()) } else { Err(TreeError::IndexOutOfRange { capacity }) }
}
